# Three kinds of wasted work in the logs

Profiles by stage named three costs that looked needless: the scrub, the budgets' survey of the twin's events, and copies of entries. Each change was built and measured by itself. Only the first was kept.

## Method

Six nodes shared four cores of a busy virtual machine, and the load had a fifth. Each run was `twinsurge bench --scale 0.3 --reads 0 --fill 1s --settle 15s --duration 22s` with a fresh seed, and the builds took turns. The base is b5eb2a67.
Stages come from 20 s of CPU profiles of all nodes, in ns for each event. Every recount was right. The windows were nearly empty, so the totals are lower than a full cluster's. Equal runs differ by a tenth, so trust the stages more than the totals.

| build | its stage, before | after | collector | all stages | thousand events per CPU-second |
|---|--:|--:|--:|--:|--:|
| Base | | | 82, 90, 113 | 1,744, 1,619, 1,771 | 512, 533, 517 |
| **No scrub of new segments** | 188, 148, 188 | 0, 0, 0 | 67, 62, 62 | 1,588, 1,487, 1,461 | **539, 591, 583** |
| A sample of the twin's events | 62, 58, 50 | 43, 42, 48 | 108, 95, 95 | 1,856, 1,694, 1,761 | 479, 514, 505 |
| Frames in their own memory | 181, 158, 139 | 169, 161, 188 | 82, 79, 90 | 1,681, 1,702, 1,752 | 505, 519, 493 |

## The scrub

Each of 24 replicas read 4 MiB a second past the page cache, into fresh memory. That was a tenth of all CPU and 30% of all garbage, for entries that a trim drops within a minute. [Scrubbing](scrubbing.md) had noticed that, and had not counted the cost.

| option | for | against |
|---|---|---|
| A pass every five minutes | One constant | A quiet log's damage stays ten times as long, and quiet logs are why there is a scrub |
| Leave out every segment under two minutes old | Simple | The same for a small log's latest entries, which cost nothing to read |
| **Leave those out only if they hold over 16 MiB** | A small log is read as before, and so is a cut's backlog once it is two minutes old | A burst of over 16 MiB that then stays is first read up to two minutes later than before |

A pass on a suspect disk leaves nothing out, and a segment with known damage is in every pass. All logs read into one pool of buffers. The pool was not measured by itself: it matters in a cut, and for small logs.

The gain was 10% in events per CPU-second, and 5% in the worst pair. The stage that counts cells rose from 113 to 135 ns in all three runs, which was not traced. With one run each:

| | scrub, ns | thousand events per CPU-second | ack p99, ms |
|---|--:|--:|--:|
| `--shape harsh` | 213 → 4 | 302 → 338 | 96 → 76 |
| `--reads 1` | 180 → 0 | 327 → 380 | 80 → 68 |

Those runs end before any segment is two minutes old. In one with `--settle 130s`, which had no run of the base beside it, the scrub took 3 ns of 1,675.
A load so light that a log holds under 16 MiB gains only the buffers.

## Sampling the twin's events

The survey counts distinct cells, actors and seconds, so a sample of the spans can't be scaled back up. A rider is in one span and should be multiplied, while a driver is in many and should not. Whatever the sample misses is put down to this region's clients.
So [the patch](patches/twin-survey-sample.patch) samples one span in eight only while every store is under an eighth full, which bounds the room that can be blamed on the wrong client.

It saved about 12 ns, under 1% of all CPU, and nothing that showed in the totals. `twinsurge_budget_held` then gave a client that held half of the windows 66 to 67% of them, against 50 to 51% without it. A node that is sized for its load would never sample.
That is too little for a wrong figure, so it was left out. It has no tests of its own, and was not timed in a drain, where up to 30 ns are at stake.
An exact way would be to share the salt between the regions and send the findings with the events, as a region's own leaders do. That changes the protocol.

## Copies of entries

The guess was 30 ns, from the rate of garbage. But the garbage is the entry itself, which the log keeps, so removing a copy removes no allocation.

- **The mesh** copies a message's bytes out of its read buffer, for 10 ns. [The patch](patches/frames-in-own-memory.patch) reads a frame of 32 KiB to 1 MiB into new memory that the message points into. Go clears that memory first, which costs nearly as much as the copy. The patch's benchmark took 17.2, 46 and 170 µs before, and 16.5, 43 and 152 µs after, for 40, 128 and 512 KiB (medians of three). Nothing showed in a cluster, and a small field can keep a whole frame alive. It was not run under the race detector.
- **`mergeBytes`** is etcd's Raft, which clones every proposal in `appendEntry`. The copy takes 3 ns, and is the leader's only allocation for the marshalled entry. Avoiding it takes a fork, or proposing an empty entry and filling it in afterwards, which would blind Raft's limit on bytes in flight. Neither was built.
