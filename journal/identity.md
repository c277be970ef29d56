# Identity and dedupe

**The problem.** `(source, seq)` must count once under any batching, order and gaps, in two regions that may both take it during a cut. A reused identity must be
noticed for an hour. At the standard load that is 7 billion events in 14 million batches.

## What is remembered

| option | memory for an hour | why not |
|---|---|---|
| A hash of each event | over 28 GB (arithmetic) | The size of the windows again. |
| The highest seq of each source | nothing | Gaps and reordering are allowed. |
| Merged intervals of seqs | a few KB | Can't tell a resend from a reuse: the bounds and digest of each batch are gone. |
| **A record for each batch** | 11.5 B a batch; 165 MB | |

So the cost follows batches, not events, and **levels off only after the age limit**. Many tiny sources are the worst case, at about 110 bytes each.
A shard refuses with 429 at 1 GiB, and says why. That bounds a cluster that runs for ever, and a cut, in which nothing is forgotten. What the twin took
is merged regardless, but is under the same limit there, so the worst is about 2 GiB.

## Ten bytes a batch

The records were first one list in log order, 28 bytes each and linked by page, in which a take-back, a snapshot and expiry are all trivial. It was [what made memory grow for an hour](checkpoints.md#what-used-to-grow).
Now the newest 8,192 lie in a map, and are then sealed into a block with a run for each page. A record is written against the one before it, so 4 of its bytes are the digest and about 5 are all the rest.
A block is also the stored form, so a snapshot only copies, and can be taken often.

| option | bytes a batch | |
|---|---|---|
| The list (83d1207) | 28.5, and 14 on disk by arithmetic | A snapshot encodes every record |
| The list, with its columns packed into bits | 14, by arithmetic | Not built: still too near the test of 5% on disk |
| Old records on disk only | none in memory | Not built: a late resend would make a leader wait for its disk, and the disk grows all the same |
| **Sealed blocks** | **11.5**, measured in a cluster, with keys and index | |

A leader enters identities as it proposes, and if deposed it unseals the last block to take them back. Expiry drops whole blocks. A search follows a page's runs back from the newest, and doesn't start for a sender that counts upward.
A page that is often searched deep gets a directory, or 65,536 single-event batches in random order would take quadratic time.

A page's key is 128 bits of SHA-256 and not a faster hash, because a write token confined to one prefix must not be able to collide with another's.

## A digest of each event

A batch's digest says nothing about a part of the batch, so [KAFKA-3](bugs/KAFKA-3-a-reuse-passes-between-connectors.md) dropped records in silence.

**No system can do without memory for each event.** Suppose that a table can tell, for any one seq of a batch of n, a resend from another event. Give each seq one of two events, by a string of n bits.
Asking about each seq then reads the string back, so the table holds at least n bits. To miss only one reuse in 2ᵏ takes about k bits an event.

| option | verdict |
|---|---|
| The connector remembers its recent events | Built first. It sees nothing of another connector, or from before a restart |
| The connector checks a stored batch's digest once it has read all its records | A group divides a producer's records among connectors, so none may ever have them all |
| The leader reads the event from its log | The log is trimmed within a minute, and a mirror may be an hour behind |
| A digest of every event | 28 GB for the standard hour, on each of three replicas, mostly for senders whose identities can't be reused |
| Keep them only while there is room | The check would end in silence just when the cluster is busy |
| **A digest of each event, if its batch asks** | Chosen. Only one bit is logged, and each replica works the digests out from the block |

They are asked for wherever a person has chosen the identities: by a mapping's `identity`, and by `send --source`. A `Producer`'s random name, a file's digest and Kafka's offsets can't be reused, and pay nothing.
A sender of the API chooses for itself. A mapping can decline with `identity.unchecked`, since 100,000 events a second take 1.5 GB of the budget.

## The leader decides

Deduplicating as entries are applied would need no take-back, but duplicates would be written to three disks, and every replica would unpack every resend. With the
leader deciding, an entry holds only what was accepted, and that is also exactly what is shipped.

## Across regions

Each region finds an overlap when it merges the other's entry, and compares the events with its own copy from the log. Comparing digests would be wrong once in 2³²
clashes and needs equal bounds; reading the copy is one path for all cases, and only 0.1% of batches need it. An equal event goes on as an *echo*: it adds to the twin's
shard and to `both`, and the windows never see it. So windows need no subtraction, and distinct counts no special case.

Each shipped entry says how far its sender had merged our log. Only our entries after that can be concurrent with it, so that one number also says when ours may be trimmed.

## What we got wrong

- Merging a contested span scanned our whole entry for each one, which is quadratic for a resend of many small batches. A second reading found it before any run did.
- Entries were bounded in bytes, but 50,000 equal events pack into 30. They are now bounded in events too.
- We assumed that a region never accepts what it has already shipped. After an operator abandons a replica it can, and the twin counted those events twice.
