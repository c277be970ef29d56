# PROM-30: The feed keeps entries of a history that has lost

**How it showed.** In one of five runs of `abandoned_nodes_return_apart`, the twin admitted the abandoned side of an override, and the override's replica gave way.
For the next 10 s the region gave whole reads that lacked about nine acknowledged events in each busy cell. The comparison of the regions then found the ranges to differ, and a rebuild mended them. The logs had lost nothing.

**Cause.** In a region of more than three nodes, `feed.Server` caches recent entries by commit time, and emptied the cache only for a new incarnation.
Both sides of an override have one incarnation, and commit on the same beats. So after the replica had given way, a range could be given the override's empty entry for the admitted log's entry of the same millisecond.

**Fix.** `ledger.History` counts each replacement of its entries in `Extent.Generation`. The server empties its cache when that changes, and gives no entries if it changes during a pull.
Comparing each entry's override would have missed the two sides of a restore.

A wrong guess: that copies which had followed the override went on in the admitted log. Those are stranded, and start again from their checkpoints.

**Reproducing it.** Real processes never showed it again, even with commit times rounded so that they would collide. A range must also replay through the very replica that gave way.
Once a script saw to that, 4 of 12 seeds gave the same short reads and differing regions, and 8 with times rounded. With the fix none does.

**Cost.** None was recorded.

The tests are that script, `TestRangesThatFollowedARefusedOverrideCountAllOfTheLogThatPrevails`, and those in internal/log/ledger/history_test.go.

## The rest of its kind

Whatever is keyed by a commit time, an index or a version, and could outlive a change of history. The faults have tests. The other rows rest on reading the code.

| what | keyed by | finding |
|---|---|---|
| A stream's tail, and its last step of each range | Commit time | **Faulty:** [PROM-31](PROM-31-a-stream-goes-on-in-another-history.md) |
| A stream's snapshot of a range | Commit time | **Faulty:** PROM-31 |
| A holder's proof that it has its predecessor's steps | The grant's commit time | **Faulty:** [PROM-32](PROM-32-a-holder-trusts-a-dormant-logs-time.md) |
| A holder's proof that it has every cap | Digest, or commit time | **Faulty:** PROM-32 |
| The feed's cache, with its late splits and notices | Commit time | Emptied with the generation. An entry that is kept during a change goes at the next pull |
| `History`'s lines, recent entries and clashes | Commit time, index | Emptied under the lock that raises the generation |
| A range's cursor, and pulls in flight | Position, pull ID | A position names its incarnation and override, and each pull checks it |
| A range's windows, board, history indexes and digest meter | Commit time | They belong to one load. A range that is astray is loaded again, or marked as strayed |
| The WAL's cached entries | Slot | `Restart` drops the slots, and a read from disk checks term and index |
| The merger's copies and outlines; the shipper's offsets; a shipment being read | Commit time | They belong to one leader's term, and starting over resets them. A read must still follow the offset |
| The digests' judge | Mark | It compares content, so a sample of another history shows as a difference |
| Preloaded windows, copies of checkpoints, the index of policies | A piece's hash | Content names them. `Extend` needs the same pieces, and the logs check the positions afterwards |
| A node's copy of the register | Digest | An update that doesn't give the digest is refused |
| Confirmations, voters' positions, relayed answers | Raft ID, term, index; session and round | A replica that gives way takes a new ID, and only a later round resolves a read |
| Packed steps | Place in the backlog | Never looked up by time. Their streams end with the history |
| Holders' reports of progress | Commit time | Each keeps its own watermark, which grows no newer |
| A client's cursor in the price history | Commit time | It carries zone terms and losses: `history/trail.go` |

Three weaknesses are left, none of which has been shown to give a wrong answer:

- A position doesn't name a life. Two histories with one incarnation and one override, as on the two sides of a restore, are told apart only by their commit times. Those can recur if both sides run at once, or the clocks go back.
- A leader counts a checkpoint of the other side of an override toward trimming. A range saves one in a dormant life only for want of memory. At worst the range is stranded, and needs a rebuild.
- PROM-32's fix goes by dormancy. It doesn't cover an override that an operator has resumed while the abandoned side still prices.

Each takes a broken [assumption](../../docs/guarantees.md#what-they-assume). The first needs one name on two sets of running disks, or wrong clocks at a restore. The others need abandoned nodes to return.

## Why no seed found it

Commit times do collide in the simulator, as that script shows, but random seeds seldom have two histories running. A probe in `feed.Server` watched the heads that pulls met:

| run | two sides of an override at one commit time | a running replica that went back to the abandoned side |
|---|---|---|
| Seeds 1 to 200 | 0 | 0 |
| Four scripts of rival overrides | 2 | 0 |

The fault needs both, in a region of more than three nodes, with a remote range that is still behind the cached entry.
The simulated operator keeps abandoned nodes down as the runbook says, and they can then elect a leader only if their roster has already dropped the survivor.
Streams are part of the gateway, which the simulator doesn't run at all. The seeds are unchanged.
