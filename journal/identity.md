# Identity and dedupe

**The problem.** `(source, seq)` must count once under any batching, order and gaps, in two regions that may both take it during a cut. A reused identity must be
noticed for an hour. At the standard load that is 7 billion events in 14 million batches.

## What is remembered

| option | memory for an hour | why not |
|---|---|---|
| A hash of each event | over 28 GB (arithmetic) | The size of the windows again. |
| The highest seq of each source | nothing | Gaps and reordering are allowed. |
| Merged intervals of seqs | a few KB | Can't tell a resend from a reuse: the bounds and digest of each batch are gone. |
| **A record for each batch** | 28.5 B and 320 ns a batch (`BenchmarkBatch`); 410 MB | |

So the cost follows batches, not events, and **levels off only after the age limit**. Many tiny sources are the worst case, at about 110 bytes each.
A shard refuses with 429 at 1 GiB, and says why. That bounds a cluster that runs for ever, and a cut, in which nothing is forgotten. What the twin took
is merged regardless, but is under the same limit there, so the worst is about 2 GiB.

The records form one list in log order, linked by page. We first drew a map of sorted slices. The list won because three hard things become trivial: a
leader enters identities as it proposes and, if deposed, pops them; a snapshot at any past commit time is a prefix; expiry drops whole chunks. A search
walks back from the newest record and stops at once for a sender that counts upward. A page that is searched deep gets a directory, or 65,536
single-event batches in random order would take quadratic time.

A page's key is 128 bits of SHA-256 and not a faster hash, because a write token confined to one prefix must not be able to collide with another's.

## The leader decides

Deduplicating as entries are applied would need no take-back, but duplicates would be written to three disks, and every replica would unpack every resend. With the
leader deciding, an entry holds only what was accepted, and that is also exactly what is shipped.

## Across regions

Each region finds an overlap when it merges the other's entry, and compares the events with its own copy from the log. Comparing digests would be wrong once in 2³²
clashes and needs equal bounds; reading the copy is one path for all cases, and only 0.1% of batches need it. An equal event goes on as an *echo*: it adds to the twin's
shard and to `both`, and the windows never see it. So windows need no subtraction, and distinct counts no special case.

Each shipped entry says how far its sender had merged our log. Only our entries after that can be concurrent with it, so that one number also says when ours may be trimmed.

## What we got wrong

- Merging a contested span scanned our whole entry for each one, which is quadratic for a resend of many small batches. A review found it before any run did.
- Entries were bounded in bytes, but 50,000 equal events pack into 30. They are now bounded in events too.
- We assumed that a region never accepts what it has already shipped. After an operator abandons a replica it can, and the twin counted those events twice.
