# The log's stages

**The problem.** `log/shard` had doubled in size with the work on recovery. Its `leader` embedded nine structs and the whole `Shard`, so any of its 174 methods could touch any of its 101 fields or the shard's,
and `commit` passed one entry through 21 calls whose order was written down only as "must follow" in four comments. A change to intake could break recovery, and no part had a test that ran without six Raft replicas.

## What was built

One package for the replicated state (`ledger`), four stages, and a driver. [ARCHITECTURE.md](../ARCHITECTURE.md#the-logs-stages) has the result.

| | before | after |
|---|--:|--:|
| Methods on `leader` | 174 | 70 |
| Its fields, with embedded ones and without `Shard`'s | 101 | 27 |
| Files with its methods | 28 | 12 |
| Lines in `shard` | 7,467 | 2,702 |
| in `ledger`, `ingest`, `replication`, `control` | | 1,380, 1,543, 1,453, 873 |
| in `recovery` | 517 | 1,846 |
| Assertions, in all of those | 9 | 29 |
| Assignments of the form `a, b = x, y` | 184 | 10 |
| Tests that run a stage or the ledger without Raft | about 25 | 51 |

"Before" is 0fb95cb6, and "after" has about 100 lines of fixes that were made meanwhile. The largest type is now `recovery.Stage`, with 72 methods, and the plan's 1,100 lines for `shard` were missed.

The code grew by over a fifth. That is imports, comments on what is now exported, the lists of invariants, one assignment to a line, and the structs that carry facts from one stage to another.

## The choices

| question | chosen | not chosen, and why |
|---|---|---|
| One interface for all stages? | Each has the methods that it needs, and `commit` calls them in a numbered order | `Step`, `Propose` and `Committed` for each. `control` writes at four points of an entry, with `recovery` between them, so one `Propose` each would have changed the entries |
| How does a stage learn what another knows? | Plain values, gathered in `shard/inputs.go` | An interface that the leader implements, which is the old leader under another name. `recovery.Terms` was one, and is now a returned struct |
| Who joins two stages within a step? | The driver. Merging asks `replication` for the next entry, `ingest` for room, `control` for its steps and `recovery` about a replayed tail | A callback for each, which would have hidden the order again |
| How is the tip kept read-only? | Its fields are unexported, and only the driver's `Head` can move it. `ledger.Env` has no `Send`, `After` or `Go` | A copy for each call, of a dozen words, that could still be changed |
| Closures that run at the commit? | Values: acks, `control.Pending`, register requests and the tail's receipt | Those hid what an entry was waited for by, and in which order |

## How it was checked

The simulator already digested every message and disk write of a seed, with its time. `scripts/same-traces COMMIT` compares those digests. All of 300 seeds had the same digest at e5723117 as at 4c8287d8, the last commit before the split.
The 25 planted bugs in these packages that run in simulated time were all still caught. In four seeds, the shard and its stages allocated 4.63 million objects against 4.60, and 277 MB against 275 (sampled profiles).

Two things had to be kept for that:

- **`quorum.Group.Time` is not pure,** as reading it showed. It starts the wait for a leap when it is first called. So a fact that needs the time can't be gathered for every message, only where it was used before.
- **A refusal's text is part of a message.** Rewording one changed 5 of the first 292 traces, and nothing else differed. It was put back, and changed in a commit of its own.

Two planted bugs met new assertions, which stop the node before any judge can speak. One is now planted just after the assertion, and the other together with the assertion's removal.

## What is not clean

- The ledger's `State` hands out the dedupe table, the holdings and the lease table by pointer. `ingest` and `replication` are meant to write the first two ahead of the commit; nothing but convention keeps a stage from writing the third.
- The rules for wrong clocks (`time.go`, `leap.go`, `unseen.go`, `dissent.go`, `bound.go`) are still in `shard`. They run on followers too and read Raft's voters, so they are no stage of a leader. They could be a package of their own.
- Messages and stored records keep their field names (`salvage`, `overridden_at`, `unvouched`), so the code around them uses both words.

## The policy's folder

`register`, `rule` and `formula` moved from `settings` to `policy`. The move alone would have made a circle of folders: `settings` holds the default rule, and the register read `settings.Cluster`.
The register now takes `rule.Cluster`, the six settings that it needs.
