# Catching up: after a cut, a move and a restart

All but the last four sections ran on virtual machines that share their hosts, 80 ms apart, with [`scripts/fleet`](../../scripts/fleet). A tunnel carries a machine's traffic, on its own cores, and when a machine
was busy its host took up to a quarter of its time. [results/catch-up](results/catch-up) has the reports, and each commit is the nearest to what ran. Times are the p99 of the worst 10 s. **No recount was wrong**; the runs that have none say so.

## A cut of 30 s on 20 one-core machines

Four shards and 300,000 cells, from empty windows. In steps of 20 s with no reads, 98b3198 held 4M events a second and c3c671e 5M, in one run each: prices in the log have their cost.
With the full load's reads **neither held 2M**, even with no cut: the busiest machines were full, and acks took seconds. An earlier run at e4f1492, which had acks at 5.6 s and did not drain in 100 s, had struggled before its cut in the same way.

| load | commit | drained in | ack, from the heal on | shed |
|---|---|--:|--:|--:|
| 2M a second, no reads | 98b3198 | 36 s | 105 ms | 0 |
| | a07397d | 34 s | 106 ms | 0 |
| | c3c671e | 19 s | 101 ms | 0 |
| 1M, and half of the reads | 98b3198 | 54 s | 222 ms; **2.2 s** in a stall before the cut, which we can't explain | 0 |
| | fed893f | 25 s | 138 ms | 0 |
| 2.5M, no reads: five eighths of capacity | 98b3198 | **73 s** | 132 ms | 0 |
| 2M and all the reads: beyond capacity | 98b3198 | not in 30 s, when we stopped it; no recount | **over 10 s** | not counted |

    scripts/fleet load cut --scale 1 --cells 300000 --reads 0 --fill 5s --scenario long-cut --cut 30s --fault-at 20s --heal-at 50s --duration 110s --start-at $T --seed 3

So the target holds at half of capacity. But these machines did not bring back the 17 s that c3c671e once had; it was not run here with reads and a cut.
Senders need four cores for 500,000 events a second and their reads. With two they fall behind, and it looks like the cluster's fault.

## A ten-minute cut at the full load

**Neither of these runs ended**, so they give no time for the whole drain, and no recount. [One on a single machine did](#the-ten-minute-cut-on-one-machine).

| machines | in the cut | in the drain | ack; single read |
|---|---|---|---|
| Six with two cores (98b3198) | half busy | full, at 0.3 s of backlog a second. We stopped it after 90 s | 440 ms; 3.4 s |
| Six with four, each node held to two (a30ff15) | | the east used 3.7 of its 6 cores, and its busiest node was the limit. 0.5 s a second, so about **19 minutes** in all | 240 ms; 170 ms |

The second went so for 210 s. Then all events were refused, by our reckoning because the only sender had used its share of a disk of 24 GB, and later the 8 GB that held the checkpoints filled.

## Adding and removing, and a node's return

| | measured | meanwhile |
|---|---|---|
| The full load and a concert, on four-core machines with 10 minutes in the windows: a fourth node in each region | 45 s and 58 s | ack 55 ms, fresh 368 ms, no pause over 0.4 s |
| One of those four removed | 47 s | ack 55 ms, fresh 451 ms, no pause over 0.4 s |
| Half the load on six two-core machines: a node that leads logs loses power, and is started 15 s later | | fresh 1.05 s at the loss, and 442 ms in the return; a multiplier 2.1 s old at the loss, and none over 0.8 s in the return |
| The same at 98b3198, with full windows; no recount | | fresh 960 ms at the loss, and 522 ms in the return; acks up to 333 ms |

## A region restarts

The east was down for 10 s, and began with a cold page cache. The time is until status had every range served and priced.

| machines and load | commit | in the windows | served after | loading's share of the CPU |
|---|---|--:|--:|--:|
| Four with four cores, the full load | a30ff15 | 14 minutes | **27 s** | 85% |
| Three with two cores, half of it | 98b3198 | 15, and 3 of history | **over 115 s**; no recount | 26% |
| | a30ff15, in a flood, with a node still returning | 14 | **85 s** (31 and 36 for two nodes) | 54 to 76% |
| | fed893f | 10 | **56 s** (20 and 25 for two nodes) | 58% |

In all four, **the east's senders were starved afterwards**, for a minute or so, and events were shed. [That had two causes](../backlog.md#catching-up-starved-the-senders), which were mended after these runs.

The run of over 115 s also filled a disk of 8 GB, of which 6 had been in use: the logs can't be trimmed until every range has three fresh checkpoints, and one node then had no room to write its own. The east refused
events, and status said why, until that node was given room. It then recovered by itself. **It would not have without.**

## On one machine

Scale 0.3, with six nodes on four cores and a real disk.

| | drained in | ack, worst and median | single read | fresh |
|---|--:|--:|--:|--:|
| A cut of 2 minutes, on a machine that ran nothing else (a07397d) | 87 s | **210**, 80 ms | **90**, 17 ms | 445, 232 ms |
| A cut of 10 minutes, on one that was crowded (a30ff15) | 360 s of it in 400 | **733**, 92 ms | **183**, 42 ms | not measured |

In the first, the worst came in the 10 s after the heal; the other eight intervals held the gates. The second proves little: others ran the machine out of memory during its cut, which stopped the nodes for 20 s and shed 714,000 events.

## The ten-minute cut on one machine

The full load at f277dcd, with six nodes on 12 cores. The east's three shared a disk with 66 GB free, and the west's were in memory. [The report](results/catch-up/long-cut-1.json) has every 10 s.

    DRAIN_SECONDS=420 FILL_SECONDS=60 scripts/drain 3 12 600 DIR --scale 1 --fill 1m

It drained in **308 s** (the west in 217), and none of 2.08 billion events was miscounted. But **101 million were shed**.

| | ack | single read | fresh |
|---|--:|--:|--:|
| The cut: 58 of its 60 intervals had acks within 44 ms, and 58 had reads within 15 | **302** | **25** | 346 |
| The first 160 s of the drain: one interval in 16 had acks of 152 ms, and another 100.3 and the slow reads | **152** | **22** | 339 |
| From 165 to 290 s after the heal: **half of all sends were refused** | never | 18 | never |
| The 10 s in which those senders caught up | **2,893** | **113** | **4,762** |

**The east ran short of disk.** The benchmark did not say why sends were refused, as it now does, so this is worked out from the rest:

- The report's 66 GB of disk is the west's alone. The east's directories were symbolic links, which a node measured as empty. We first took the figure for both regions', and so thought that the east had room.
- When the refusals began, each of the east's nodes held about 8.4 GB of its own events, 3.6 of the west's and 4.6 of checkpoints. That is 50 GB for the three, which left 16 at most.
  The rule wanted 13 free: 8.4 for the west's backlog, 4.2 for the only client to be within its share, and 0.5.
- A minute later the east's logs changed leaders back and forth, as they do when nodes find their disks low at different moments. Sends came back in steps, as its logs finished draining and were trimmed.

**The rule was wrong too.** It kept room for the whole of the twin's backlog until the last of it was merged, and so counted the merged part twice: a drain needed up to three times a region's own backlog, and not twice.
It now keeps room for the rest only. Going by how far in time the merge has come would keep less still, but a region could then take more than half of a disk while its twin is slow to merge, and the twin might never fit both.

These are cuts of 100 s at scale 0.2, with a small disk for each of the east's nodes. The cores were crowded, so only the first two, which ran side by side, can be compared. No recount was wrong.

| rule | disk | drained in | |
|---|--:|--:|---|
| Old | 1,340 MiB | 43 s | Refused with `disk_full` some 10 s after the heal; acks took **28 s** |
| New | 1,340 MiB | 41 s | Nothing refused; acks 101 ms |
| Old | 1,440 MiB | 11 s | Nothing refused |
| New | 1,440 MiB | not in 60 s | **Refused** some 50 s after the heal, as the logs had gone on growing; acks took 11 s |

The new rule would have put off the ten-minute run's refusals by only half a minute or so. The larger fault was in the sizing guide, which left out that logs grow until the drain is over: the east needed 80 GB. **The run has not been repeated with that much.**
The same rule would refuse at about the point where the run on 24 GB disks did.

From 110 s after the heal the east's slowest log gained under 1 s a second, down from 1.6, while the west's rose to 4. They shared their cores, which may be all that there is to it; we did not find out.

## Old against new, on a quiet machine

b0e8ab3 and a9f6a08 took turns three times each, at scale 0.3 with the nodes on four cores and the senders on four more. The three scenarios ran side by side on 32 cores; the restart's data was in memory, and the other two shared a real disk.
[What changed, and why](../beside-live-traffic.md). No recount was wrong, and nothing was shed.

    scripts/on-cores 4 DIR --scale 0.3 --fill 6m --scenario kill-region --fault-for 10s --settle 10s --duration 60s --seed 1
    DRAIN_SECONDS=80 scripts/drain 3 4 120 DIR --scale 0.3 --fill 1m --seed 2
    scripts/on-cores 4 DIR --scale 0.3 --fill 3m --scenario concert --settle 10s --duration 40s --seed 1

| | | old | new |
|---|---|--:|--:|
| A region restarts | every cell served after, s | 22.5, 25.1, 22.6 | 19.7, 19.2, 18.9 |
| | ack, ms | **838, 7,782, 9,574** | **864, 237, 188** |
| A cut of 2 minutes, from its heal | ack | 68, 71, 81 | 71, 82, 65 |
| | single read | 16, 17, 18 | 18, 20, 13 |
| | drained in | over 80 s | over 80 s |
| A concert | longest pause, ms | 515, 422, 442 | 307, 502, 403 |
| | ack | **234, 152, 199** | 93, 97, **120** |
| | single read | **58, 54, 108** | **42, 36, 78** |
| | 300 cells | **114**, 87, **142** | 91, 77, 86 |
| | add; remove, s | 57, 55, **64**; 31, 35, 30 | 51, 51, 53; 24, 25, 28 |

The 20 ms of that drain was 20.2, and so a miss. Reads that are pinned to a region fail until it serves again; after that, single reads had 15 to 39 ms while its standbys loaded.

These ran on a busy machine with the data in memory and two cores for the senders, one run each:

| run | time | meanwhile |
|---|---|---|
| A cut of 2 minutes, a9f6a08 ([the report](results/catch-up/two-minutes-0.3.json), and the plot) | drained in 60 s | ack 66 ms; single read 21 ms in the first 10 s, then 18 |
| A restart with 3 minutes in the windows, 4be95cd | served after 11.8 s | acks up to 1.2 s in the outage, and 0.7 s after it (the worst second's p99, as below) |
| With 4 minutes, a9f6a08 | 11.6 s | 0.3 s in the outage, and **1.5 s** as the nodes started |
| With 5 minutes, 7e10ab8, while the machine was slow | **37 s** | **2.9 s** as the nodes started, and **11 s** while only some ranges were served |
| The same at 0f55da6, with the machine quicker | 12.7 s | 0.2 s in the outage, and 0.4 s after it |
| With 3 minutes, and six busy loops on the nodes' cores from their start: 7e10ab8 | 16.6 s | **1.8 s** |
| The same at 0f55da6 | 14 s | 0.4 s |

No recount was wrong, and nothing was shed.

## Where a drain's and a restart's CPU goes

Scale 0.3 on four cores, at a9f6a08: all six nodes for 15 s in the middle of the two-minute cut's drain, and the east's three for the first 8 s after their start, with 4 minutes in the windows.

| a drain | share | | a restart | share |
|---|--:|---|---|--:|
| Counting, and applying prices | 30% | | Decoding pieces | 20% |
| Checkpoints, a third of it prices | 17% | | The tables of actors, a third of it growing them | 21% |
| Requests | 11% | | Counting seconds, and the rest of a load | 21% |
| Sorting events by range | 7% | | Packing seconds | 6% |
| The logs, messages, prices, the collector and the rest | 35% | | Making memory resident | 7% |
| | | | Opening and replaying the logs | 9% |
| | | | The rest | 16% |

Only 5% of the drain, combining old sheets, is peculiar to a backlog. Neither profile has one thing that could be taken out cheaply.

## A minute's cut at the full load, before the drain was reworked

    scripts/on-cores 12 DIR --scenario long-cut --scale 1 --fill 20s --settle 5s --cut 60s --duration 100s

Three runs each, in turn, on a machine that ran nothing else. 8fddc4a9 drained in 55, 45 and 47 s, with single reads at a p99 of 21 to 24 ms. 49e901c7 drained in 83 s once, and its other two runs were stopped after 220 s in all.
No finished recount was wrong. So the backlog shrinks by about 1.3 s a second, and ten minutes in one need 10.
