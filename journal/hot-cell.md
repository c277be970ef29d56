# The hottest cell, and what a large cluster costs

## The problem

At c3c671e, 359 one-core machines gave out at 30M events a second with five sixths of their CPU idle, and held 40M when no cell was hot. At 2M a second they used 33 cores.

## Why they gave out

That run left no profiles, so this is worked out from the code, and from one range fed alone on one core.

- Of 300,000 cells with Zipf's popularity, the first has 7.6% of all events: 2.3M a second at 30M. Its range is one goroutine.
- We had expected a cell that is always in the cache to be cheap. It took 155 to 160 ns an event: 12 to unpack, 83 to count and 60 for the checkpoint. That is 0.36 of a core, and more on those machines.
- With the 58 shards that we advised, 174 of a region's 180 nodes had a log. So that range shared its core with a replica, and with the tunnel.
- Unsaved events take 16 bytes each, and at 144 MiB the range asks the logs to hold back. At 2.3M a second that is 4 s, and checkpoints come no closer than 3.

## The options

| | |
|---|---|
| Split a hot cell by actor over several ranges | The only way past one core for a crowd of distinct people. Every read and every price of that cell would have to join the parts. Not built. |
| A fast path in the owner | It would still receive and unpack every event, and the profile is flat. Not built. |
| **Combine like events before they fan out** | The work moves to the logs' followers, which are many. |
| **Keep ranges off the logs' nodes** | It needs no code: the planner does so once the logs leave it enough nodes. |

## Combining

Events of one cell, actor, kind, origin and second, with no fare, differ in nothing that the state keeps but their number and the latest time. So a follower sends that latest one, and how many more there were.
It does so only for a range that has 4,096 events in one answer. Nothing stored changes. The simulator lowers that to 2 in an eighth of its seeds, and three bugs are planted against it.

| ns for each event of the hot cell, two runs on a busy machine | plain | combined |
|---|---|---|
| The owner unpacks and digests it | 14, 15 | 3, 3 |
| counts it | 81, 86 | 35, 39 |
| and saves it | 62, 58 | 29, 29 |
| The follower packs it (`BenchmarkMarshalHotPart`, one run) | 26 | 25 |

What is left is mostly the riders, who don't repeat. **The gain depends on the traffic.** At 40M a second the benchmark's 300,000 drivers each ping 120 times a second, which real ones don't.
A crowd of distinct people gains nothing, and is still bound by one core. Combining every range would have cut most of the benchmark's work for the same unreal reason, so ordinary ranges are left alone.

## The fixed cost

A profile of 80 processes is flat, and the messages of a commit had been pared already. What grows faster than the cluster is the pulls: readers times shards, each round.
More shards were advised because they take nodes away from reading. But past about seven tenths of the nodes the planner has to put ranges beside logs, and then every node reads.

| a region of 180 nodes, `TestScale`, simulated | nodes that read | messages a second at the median node | at the busiest | oldest watermark | with 2% dead |
|---|---|---|---|---|---|
| 58 shards | nearly all | 614 | 709 | 0.84 s | 1.01 s |
| **36 shards** | about 70 | 210 | 255 | 0.72 s | 1.30 s |

So the advice is now a fifth as many shards as nodes, and a region of 100 nodes or more pulls at most every 400 ms, as a busy one did. Pushing in place of pulling would save under half of the feed's messages, and was not built.

A new lease holder can't price until it has read its grant, which took up to a round. It now pulls that one log on every beat until it has.

## What we got wrong

- **The hottest cell was only the first limit.** With it gone, 360 machines still gave out at 30M, because [the logs took one slow replica for an overload](runs/scaling.md#rising-load). That may have been part of the earlier failure too.
- **A third of the messages is not a third of the cost.** The nodes went from 33 cores to 21. Most of the rest is commits.
- **Repeats made checkpoints that could not be loaded.** A piece's reader took over two million events in one piece for damage, which until then it had been. A second reading found it before any release (d1e8286); our tests had used small counts.
