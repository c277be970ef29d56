# How fast replay can drain

[A later entry](drain-limits.md) has what has changed since.

Ten minutes in one means merging at 11 times real time, the twin's live events included. At the full load a minute's cut drained at 2.3. **The target is still missed**, and by the arithmetic below replay can't reach it at scale 0.3.
Every run here shared its machine with heavy builds and tests, and kept its data in memory. None was at the full load. No recount was wrong.

## Pace or CPU

Each leader logged its rate, room and queue twice a second, at scale 0.3 on four CPUs.

| suspect | finding |
|---|---|
| The harness's link | No: it carries 400 MB/s on each connection |
| The shipper's window | No: the merger's queue was never empty. In simulated time, with a round trip of 80 ms, 3 s of log allow 30 times real time |
| The ranges' lag, and commits | No: 50 to 100 ms and under 20, as a rule |
| **The ramp** | Yes, at first. The backlog's rate grew by the room, from a floor that is a quarter of the whole load |
| **Four fifths of the cores** | Yes, from then on |
| Admission | A node that it finds overloaded counts as full. While other programs kept the nodes from running, that held the drain at its floor |

## The roofline

In a cut at 0.3, live traffic takes 1.5 to 1.7 CPUs, which leaves 1.6 of the 3.2. To merge 6.6 million events a second, each may cost **240 ns**.
At the full load 22 million must fit in about 5.5 of 12 cores: 250 ns. The hardware's floor is about 80: five prefetched misses, three logs' checksums and writes, and three hops.

The table is six nodes' profiles over 15 s of the drain of an 88 s cut, less 15 s of the cut, for each event merged. One run each; the second also merged half as much again, in larger batches.

| ns an event | without bands | with |
|---|--:|--:|
| Shipping, checking, comparing and merging | 39 | 32 |
| Three logs: writes, identities and Raft | 72 | 51 |
| Messages | 48 | 13 |
| Budgets' samples, and digests | 21 | 26 |
| The feed, in which three nodes scan every block | 57 | 47 |
| Counting | 199 | 140 |
| Checkpoints, their copies and standbys | 87 | 51 |
| Making memory resident | 37 | 35 |
| The twin's prices, and pricing | 25 | 18 |
| The collector | 63 | 47 |
| **Those stages** | **648** | **460** |
| Requests and the scheduler, whose change is mostly noise | 71 | -65 |

About 21 ns of the writes is `fallocate` in memory. With ten minutes in the windows, standbys took 1 and 58 ns in two profiles. Within the stages the profile is flat: no other function takes over 20 ns, but for making memory resident.

## What changed

| change | by itself |
|---|---|
| The room scales the whole load, and the backlog gets the difference | With room for five times the live rate, it takes over 85% of that after 12 s, against 65%, in the controller's test. On real processes, 15 s after the heal it had gained 26 s, against 11, though with the other meter that is described below |
| **Bands**: a driver's first ping in up to a minute of the past is applied, and the rest widen an interval until a window's edge comes near, or a checkpoint | `BenchmarkBacklog`, three times in turn: 178, 192, 177 ns became 150, 154, 165, and counting alone 133, 129, 125 became 106, 104, 102. The live shapes differed by up to a fifth either way, as equal runs do |
| An entry of the twin's that meets nothing is merged without a copy | About 5 ns, by the profile. Not timed alone |

    go test ./internal/state/window -run - -bench Backlog -benchtime 60x -scale 0.03125 -ranges 4 -fill 60

An 88 s cut at 0.3 on four CPUs, one run each. The last two counted only the six nodes' own CPU time as busy, since other programs' work had held the second at its floor.

| | behind, 30 s after the heal | ack; single read; fresh, in the worst 10 s |
|---|--:|--:|
| Before | 49 s | 96; 54; 222 ms |
| The ramp, with the real meter | 71 s | Stopped early, with no recount |
| The ramp | 28 s | 99; 67; 312 |
| The ramp and bands | 6 s, and drained in 31 | 76; 40; 234 |

Single reads missed their 20 ms in every drain, and in much of each cut as well.

## Ten minutes, at 0.3 on four CPUs

**At f83456c8 it had not drained 170 s after the heal**, when the load ended. Reads had stalled for 1.5 s before the heal. For a minute after it the nodes used under 2 CPUs on a machine with a load average near 140,
admission found them overloaded, and acks took up to 10.7 s. Two sends were refused, and none was shed. We take other programs for the cause, but didn't prove it.
Then the east drained its 575 s in 93 s, at about 7 times real time. The west, on the same CPUs, stayed near its floor until then, and reached 12 times only in the last seconds.
In the last minute acks took up to 67 ms, single reads 33, and freshness 210.

**At 03c1d3bf, on a quieter machine, it had not drained after 150 s either.** The east took 89 s, and the west ended 67 s behind, so all would have taken about 165. An earlier release took 275, on another day.
In the first 10 s acks took 191 ms, single reads 118 and reads of 300 cells 784, which was not traced. After that they took up to 84, 48 and 114, and freshness 269; in the end of the cut, 55, 10, 10 and 191.
Live traffic took 1.1 CPUs, which would allow 320 ns an event. An event cost about 500 while 3.9 million a second were merged, and 620 at 3 million.

In both runs the east took most of the spare CPU until it was done. We did not find why it was the east. The benchmark's progress shows a price p99 of 3 to 4 s just as a region comes level.
We take those for bursts that were sent while it was still that far behind.

## What was not built

- **The newest minute first.** A range has one watermark for each of the twin's logs, and a log one offset. Both would need a second, with its own rules for trimming and for a change of leader.
- **Equal speeds.** Shards, and regions that share cores, keep whatever ratio chance gives them, so the slowest ends alone, and can't go faster than its window.

## Nine tenths, and yielding

A second attempt reached **about 120 s, against 60**. Equal runs on this machine differed twofold: one build drained at 10 times real time on 2.8 CPUs, and minutes later at 4.5 on 3.6.
So the single runs below are weak evidence. All were at 0.3 on four CPUs. Unlike the runs above, all but the first had their senders on two other CPUs, which alone leaves the nodes half a CPU more.

| change | by itself |
|---|---|
| The backlog fills nine tenths of the cores, and not four fifths | A fifth more speed, by arithmetic: 2.45 spare CPUs against 2.05. A minute's cut drained in 19.5 s before, and in 14.2 and 10.7 s with 0.92, a higher first rate and the senders moved |
| Counting yields its thread and core after each range of a backlog's frame, and the collector gets the room that it has in an overload | One pair of runs, with both changes: single reads 22 ms against 115, and acks 71 against 143. Both drained 47 s in 11. The second run's cut was noisier too, with reads of 17 to 38 ms against 10 to 13 |
| Of those, the collector | Marking took 6 ns an event, against 17 and 21 in two shorter drains. It costs up to 512 MiB a node |
| Of those, yielding | It costs about 40 ns an event, mostly since `Gosched` wakes another thread. A yield of the core alone was not tried |
| The shipper's window widens to what was merged in 0.6 s | In simulated time 66 times real time, against 39. At 0.3 it matters only to a shard that ends alone |
| A block's tags are checked with the vector unit | 1.6, 2.0, 1.8 ns an event became 0.8, 1.0, 1.0. That version borrowed a whole unpacker, which the race detector's pool often drops, and `TestMergingManyRebatchedResendsIsCheap` failed there. The chunk is now on the stack, which was not timed |
| Followers don't copy an entry's many merged batches; a comparison reuses its list of spans | About 5 ns each, by the profile. Not timed alone |

These failed:

- **Time slices of 300 µs**, asked of the kernel for every thread ([the patch](patches/short-time-slices.patch)). A first run had reads of 27 ms against 67, but the senders had moved as well.
  Switched on and off every 5 s through a cut and a drain on two CPUs, the short slices were the worse in most pairs.
- **A first rate that would fill the room** if a merged event cost as much as a live one. It saves about 3 s of the ramp, but overshot by a third in the controller's test, where there is room for only the live rate again.

**The ten minutes**, in one run. That build still had the first rate, yielded until a frame was 250 ms old and not 150, and gave the collector its room on a starving node too. The recount was right, and nothing was shed.
The west was level after 100 s, and the east after 120, which was 3 s after the load had ended, so the benchmark gave no time.
In the 10 s around the heal acks took 248 ms and single reads 166, which is still not traced. After that acks took 63 to 70 ms, single reads 17 to 23 and freshness up to 496. In the cut's median interval single reads took 11 ms, and in its worst 66.

Live traffic took 1.15 CPUs, so nine tenths of four allow **370 ns** for each of 6.6 million events a second. The nodes used 3.2 CPUs on average, and an event cost 560 ns: 400 in the best half minute, and 720 in this profile of 10 s.

| | ns an event |
|---|--:|
| Counting, of which the roster takes 47, packing old sheets 38, and taking late events off the short windows 31 | 197 |
| Shipping, messages, comparing and identities | 108 |
| The scheduler, with the yields | 60 |
| The feed | 54 |
| Checkpoints | 51 |
| Passive standbys | 49 |
| Allocating, marking and making memory resident | 49 |
| The logs' writes | 37 |
| Budgets' samples | 30 |
| The twin's prices | 13 |

No stage can give the third that is missing. Three cuts were weighed, and not made:

- **Standbys that load nothing until the drain is over** would save 49 ns. But a node that died meanwhile would leave up to 10 CPU-seconds of loading at the full load, and so miss the failover's 3 s.
- **Surveying a part of the backlog** would save 25 ns, and charge this region's clients for what the twin's hold.
- **Counting a second of backlog at a time** would keep a range in the cache. A range would then need a second position for what it has been fed and has not counted.

The regions' unequal speeds begin with a setback. About 20 s after the heal one of the east's logs fell from 9 times real time to its floor, and the west took the room. Both then scale their rates alike, so the ratio stays.
The cores stay busy meanwhile, so that costs only the second ramp, when the first region is done.

## Shipping sealed layers

A cut's pieces hold only their own region's events, at 1.4 bytes each against 10.8. A standby takes them in for 30 to 38 ns an event.
Two copies, storing (10), identities (35) and the twin's prices (20) make **about 140 ns**. That is 170 CPU-seconds for ten minutes at the full load, or 30 s on 5.5 cores. It needs:

1. An exchange of identities first, and the spans that both regions took, to be subtracted as echoes.
2. A checkpoint at the last entry that was merged before the cut, and another at the heal, since any other piece mixes the regions.
3. `Extend` for a range that is serving, in steps short enough for its readers. An [earlier trial](backlog.md#replay-pieces-or-the-receivers-own-cells-first) stalled them for 3 s.
4. An entry that moves the twin's offset past events which the log never held, once three disks have each range's pieces. Digests, moves and rebuilds all replay the log, and must learn of that.

## Over capacity

[One pair of runs](catching-up.md#a-guaranteed-share) had suggested that the guaranteed share made a restarted region fall further behind: 99 s against 45. That did not repeat.
With scale 0.05, six nodes and the load on one CPU, the old code was 103 and 110 s behind, 87 s after the restart. The new was 112 s behind then, and in a second run 95 s at its last answer, after 72 s.
So neither merges anything there: the nodes are so starved that logs lose their quorums for 30 s and begin new lives. Those runs were stopped without a recount.
