# What held a drain back besides its cost

A ten-minute cut at the full load must drain in 60 s on 12 cores. It took 81 s on 48 cores, of which it used 18, and one cut of 90 s in three had acks of 2.9 s.
This entry is about those two symptoms, and about the smaller savings that [drain-speed](drain-speed.md) left.

**The 60 s were not shown.** All work here was on four cores of a machine with a load average over 100, where everything cost about twice what it had before.
Live traffic at scale 0.225 filled three cores there. So each change was measured in simulated time, in a benchmark of one package, or on a small cluster with a limit scaled down to match.

## Acks of 2.9 s

That run left no logs, so this is a cause that was reproduced, and not proof that it was the cause there.

A node holds 288 MiB of unsaved events, or 30% of its ranges' memory. A third of that brings on an early checkpoint, and at the whole the ranges stop reading the log.
A backlog leaves 14 bytes unsaved for each event, so 11 times real time at the full load is 56 MB a second on each node. But early checkpoints were at least **3 s** apart,
and the warning at half the limit only kept the drain's rate from growing. With short windows, as in that run, a slightly faster drain or a slower save reaches the limit.
A stopped range reports no lag. Once it reads again it is seconds behind, and from one second senders are refused.

At scale 0.05, with the limit at 14 MiB, a cut of 90 s stopped ranges on five of six nodes, about a thousand times in all, and on one node every 3 s. The stops were under a second there, and no send was refused.

| change | its test |
|---|---|
| A checkpoint for want of memory may follow the last after 1 s. A request for one is ignored while the range is being saved, or a needless small one would follow each | `TestRangesDoNotStopBetweenHurriedCheckpoints` |
| From the warning on, a backlog gets only its guaranteed share | `TestABacklogWaitsForCheckpointsThatFallBehind`: 4.8 times real time before, and under 2 now |

With all of this entry's changes, the same run stopped no range, and drained in 9.6 s against 23.6. The machine was quieter then, and both builds ignored commits' waits.

Shortening the wait for every kind of early checkpoint failed two tests of copying and mending, so the others keep their 3 s.
A wrong guess was that deleting the logs at the end of a drain stalls the disk. That has been paced for a long time.

## Idle cores

| limit | change | evidence |
|---|---|---|
| A response of the feed ends at 128,000 events, which a drain at the full load reaches at about 10 times real time. The rest waited for the next round unless it was over 100 ms of log. The pace takes a lag of 187 ms for a lack of CPU | The next pull follows at once in a drain | In simulated time with full responses, a range with CPU to spare was 200 ms behind, and is now at most 150 |
| A frame under 150 ms old got two cores at most | Not in a drain while the node is under 80% busy | From the code. It needs nodes of four cores or more, and was not measured |
| Any commit over 50 ms cut the rate, even if commits took that long before the drain | The limit is half as much again as the usual longest wait, if that is more | With commits of 70 ms the rate stayed at its floor, and now grows. A drain of 100 s with no live load, beside other users of the disk, had used half of three cores and taken 32 s |

What remains for a very large machine: one goroutine encodes a node's checkpoint, at 40 ns an event, and an entry merges 4 MiB at most, which is about 30 times real time at the full load.

## The ramp

In a model with the real meter's delay, and room for five times the live rate, these lost so much time against a rate that is right from the start:

| controller | lost, s | peak, of the room | |
|---|--:|--:|---|
| Growth by the room, e-fold in 2 s | 3.5 | 1.12 | As it was |
| The same in 1.3 s; in 1 s | 1.5; 0.5 | 1.32; 1.55 | Too far over |
| The load that the meter has seen, times the headroom | 1.6 | 1.00 | It swings fourfold if the delay is a pure one, as in `TestABacklogSoonTakesTheSpareCoresAndNoMore` |
| A leap by the headroom every 2 s | 1.3 | 1.19 | It would leap again after every stall of a disk |

The drain now opens with such leaps, 1.8 s apart, and goes on as before once the room is under 0.3. In the controller's test, which gives no credit for overshoot, the loss fell from 4.0 to 2.6 s, and on a nearly idle cluster from 5.1 to 3.9.
At 1.6 s apart the idle cluster overshot by 36%.
Under a small load the first leap fell short of the guaranteed share, and the drain then waited 1.8 s for nothing, which `TestTheShippersWindowWidensWithADrain` caught. Such a drain now grows as before. Leaping from that share instead took 1.9 times the room.

## Savings

| change | by itself |
|---|---|
| In a drain, a node with 2.25 GiB or more may leave up to twice as much unsaved, so checkpoints come half as often | `BenchmarkBacklog` with a checkpoint every 2 and every 4 s, side by side three times: counting, saving and the standby took 259, 248, 253 ns an event, and **213, 221, 204**. Pieces are 13% smaller. A takeover in a drain has 14 million events to replay at most, against 10 million otherwise |
| A yield calls `Gosched` only if a goroutine is ready, or no thread is free. The kernel's yield already does nothing if no thread waits | `BenchmarkYield`: 18 µs of CPU became 2.5. Yields had cost 40 ns an event |
| The arena keeps its empty slabs while the twin is behind, if half of the node's memory is free | Not measured: it shows only in a long cut with full windows. New pages had cost 35 ns an event, and a huge page took 2.2 ms a MB here |

**Standbys do not wait for the end of a drain.** That would save 45 ns an event, but a node that died meanwhile would leave up to 10 CPU-seconds of loading, and a multiplier may be missing for only 3 s.

## On real processes

Six nodes shared three cores, with reads and short windows. Each figure is one run, the builds ran minutes apart, and the machine's noise was as large as any difference. Every recount was right, and nothing was shed.

| | drained before, s | after | in its worst 10 s after: ack; single read, ms |
|---|--:|--:|--:|
| 60 s at scale 0.08, `harsh` | 25.1 | 14.4 | 111; 58 |
| The same, `flat` | 11.1 | 10.2 | 93; 36 |
| The same, `late` | 9.5 | 10.4 | 74; 27 |
| 120 s at 0.225, which is the full load's ratio to 12 cores | | **55.5**, against 12 | 366; 499 around the heal, and then 126; 57 |

So these runs show no clear gain where the CPU is the limit, and **the last misses its target more than fourfold**. Live traffic took 1.7 of its three cores and the drain 0.8 more, at about 850 ns an event.
Single reads missed their 20 ms in the cuts too. The old build's one run at that load, on a busier machine, was overloaded before the heal.

## What stands between this and 60 s

Live traffic with reads takes 5 of 12 cores, so nine tenths of them leave 5.8, or **290 ns** for each of 1.2 billion events. An event cost 560 ns in the last ten-minute run.
The savings above come to about 115 ns if they add up, which would drain in **about 95 s**. That is an estimate for a quiet machine, which the runs above neither confirm nor rule out.

The rest of the profile is flat. In `BenchmarkBacklog` the windows alone take 110 ns, their checkpoint 40 and the standby 45, so the state leaves under 100 ns for three logs, the link and the feed, which take about 250.
The largest single items in a cluster were the feed's three scans (54 ns), the budgets' survey (30), and the rosters' growth (8% of the state's share).
At small scales, what goes by the span or by the price step is a third of the cost. The collector's extra room costs about 0.5 ms for each new MB, which matters only in a short drain.
No local change closes a gap of 150 ns. That takes folds, which save the bytes, or cheaper live traffic: each core that it frees is worth 50 ns.
