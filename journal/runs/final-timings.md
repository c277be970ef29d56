# Version 4 in turn with version 3, the baseline and the peers

Each release ran its own benchmark and client. Figures are in the order of their runs, and times are p99s in ms. **Every recount that was made was right, and nothing was shed**, except as noted.

## Full windows, against version 3

49e901c7 and c499f8b3 took turns at [`filled`](results/full-load/filled), on a virtual EPYC of 32 CPUs that ran nothing else. The nodes had 6 cores and a real disk. The release's last fixes, to recovery and to streams, came after that commit.
Both benchmarks were built with [`delay-reads`](results/full-load/delay-reads), so that one fill gave 30 s without reads and then 40 s with them. The reads came last since version 3 was not expected to keep up. They began all at once, on cold connections.
Each fill was sized by the last one's rate, and version 3 filled faster than expected. So two of its runs had windows short of full, which favours it.

| | version 3 | version 4 | target |
|---|--:|--:|--:|
| Seconds in the windows at the start, of 900 | 744, 900, 868 | 900 in each | |
| Without reads: thousand events per CPU-second | 465, 435, 512 | **586, 733, 644** | 900 |
| Ack | 48, 55, 47 | 67, 63, 68 | 100 |
| With reads: cores | 5.95, 5.93, 5.60 | 5.37, 4.24, 5.70 | 6 |
| Thousand events a second, in the worst 10 s | **493, 642**, 1,998 | 2,000, 2,000, 1,998 | 2,000 |
| Events shed | 0, **19 million**, 0 | None | |
| Ack | **11,930, failed**, 70 | 94, 70, **155** | 100 |
| Single read | **failed, failed, 110** | **66, 25, 309** | 20 |
| 300 cells | **failed, failed, 136** | **354**, 46, **5,914** | 100 |
| Fresh | **14,746, 39,322**, 368 | 442, 333, **890** | 500 |
| Price | **failed, failed**, 838 | 915, 845, 1,331 | 2,000 |
| Memory at its peak, GiB | **24.3, 26.7, 25.6** | **18.8**, 18.0, **20.2** | 18 |
| Disk at its peak; at the end, GB | 32, 36, 37; 31, 36, 34 | 39, 40, 39; 37, 37, 35 | |
| State, bytes an event | 3.11, 2.91, 3.03 | 2.22, 2.22, 2.21 | 3.5 |
| Fill, million a second | 5.0, 5.1, 5.7 | 5.7, 5.7, 5.9 | |
| Seconds that the CPUs waited for the host, in the whole run | 4, 419, 4 | 5, 3, 8 | |

By the medians a CPU-second takes **1.39 times** as many events without reads. With them, version 3 collapsed twice, once on a busy host. **Version 4 missed the steady gate in all three**, and its third run was slower than version 3's third.

| version 4, in each 10 s | cores | single read |
|---|---|---|
| Run 1 | 3.02, 3.56, 3.66; 5.39, 5.45, 5.17, 5.45 | 44, 53, 51, 61 |
| Run 2 | 2.76, 2.73, 2.70; 4.30, 4.23, 4.07, 4.34 | 23, 19, 20, 21 |
| Run 3 | 2.89, 2.76, 3.66; 5.70, 5.61, 5.83, 5.64 | 100, 92, 309, 132 |

**Runs 1 and 3 are worse than any of [66ec984a's](full-windows.md#full-windows-at-66ec984a)**, which took 4.1 to 4.4 cores on another machine. [In turn, with windows a fifth full](#against-66ec984a), no regression showed. One that needs full windows is not ruled out.
In both runs the CPU rose by a fifth to a third before the reads began. That was not traced. Other tenants of the host could do it, and so could passive standbys that woke and stayed active: count those first.

## Against 66ec984a

66ec984a and 6dc3156d took turns on such a machine, at the full load with the reads, with the nodes on 6 cores. **The windows were not full**: they held 180 to 195 s of 900 when measuring began. All six runs held the steady gate.

    timed turn 6 --scale 1 --fill 100s --settle 20s --duration 30s     # 6dc3156d's script, in both checkouts

| | 66ec984a | 6dc3156d |
|---|--:|--:|
| The nodes' cores | 3.87, 3.90, 3.44 | 3.79, 3.66, 3.82 |
| Thousand events per CPU-second | 517, 514, 582 | 527, 546, 524 |
| Ack, in the worst of the fixed 10 s | 63.5, 65.5, 62.3 | 63.5, 65.9, 65.1 |
| Single read, likewise | 18.1, 15.3, 12.9 | 11.9, 12.0, 15.9 |
| 300 cells | 27.7, 25.0, 15.7 | 14.0, 12.5, 21.6 |
| Fresh | 296, 291, 282 | 282, 291, 306 |
| Price | 774, 662, 640 | 710, 611, 650 |
| GiB | 8.6, 9.0, 8.8 | 8.9, 8.8, 9.0 |
| GB | 16.8, 16.5, 16.5 | 16.0, 16.4, 15.5 |
| Fill, million a second | 5.76, 5.59, 5.39 | 5.15, 5.84, 5.39 |
| Seconds that the CPUs waited for the host, in the whole run | 2, 2, 3 | 1, 1, 6 |

**No regression shows, and no gain in CPU.** The medians differ by 2%, and the later commit's lies within the earlier one's range. The later commit was the worse of the third pair.
This does not explain the slow runs above. Those had twice the memory, had run for longer, and began their reads all at once. The two commits have not taken turns with full windows.

## Against the baseline

1fcd8940 and 6dc3156d took turns on such a machine, with the reads. The nodes had 20 cores, so that the baseline would keep up, and **the windows held under a minute**. All six runs held the steady gate.

    timed base 20 --scale 1 --fill 5s --settle 15s --duration 30s     # copy scripts/on-cores into the baseline's checkout

| | the baseline | version 4 |
|---|--:|--:|
| Thousand events per CPU-second | 239, 241, 277 | 459, 533, 513 |
| The nodes' cores | 8.36, 8.30, 7.21 | 4.36, 3.75, 3.90 |
| The benchmark's | 2.72, 2.94, 2.30 | 1.65, 1.44, 1.49 |
| Ack, in the worst of the fixed 10 s | 41, 42, 40 | 63, 62, 62 |
| Single read, likewise | 15.0, 15.1, 11.6 | 10.0, 9.4, 9.6 |
| 300 cells | 28, 26, 19 | 10.1, 8.5, 8.9 |
| Fresh | 264, 256, 254 | 274, 270, 261 |
| Price | 1,210, 1,216, 1,312 | 608, 614, 650 |
| GiB | 11.6, 10.0, 11.2 | 4.7, 4.7, 4.9 |
| GB | 5.3, 5.5, 5.3 | 6.4, 6.5, 6.6 |
| CPU-seconds stolen | 14, 71, 0 | 3, 0, 0 |

By the medians that is **2.1 times** the events for a CPU-second, in 42% of the memory. Acks take half as long again.

## Short loads

49e901c7 and e41f6ed5, whose program is that of 263c8dce, took turns at [`short-loads`](results/full-load/short-loads). The machine was a virtual EPYC of 32 CPUs that ran nothing else.
The nodes had 4 cores and a real disk. Each load had 600,000 events a second, about 35 s in the windows when measuring began, and 15 s of measurement.
The host took 82 CPU-seconds from version 4's first frozen node, 22 from its first run with reads, and 12 from version 3's second city policy. It took at most 5 from any other.

| cores | version 3 | version 4 | ratio of the medians | ack, version 3 | version 4 |
|---|--:|--:|--:|--:|--:|
| Idle | 0.26, 0.27, 0.23 | 0.17, 0.18, 0.24 | 0.70 | | |
| With reads | 3.07, 3.31, 3.23 | 2.49, 1.94, 1.89 | 0.60 | 58, 58, 58 | 68, 60, 60 |
| Those, the city policy, two products and free drivers | 3.59, 3.88, 3.59 | 2.93, 2.29, 3.20 | 0.82 | 74, **2,624**, 63 | 63, 60, 70 |
| With reads and a node frozen for 10 s of 25 | 2.94, 3.46, 3.24 | 2.38, 2.25, 2.21 | 0.69 | 512, 251, 320 | 755, 334, 125 |
| No reads, as in all below | 1.33, 1.43, 1.31 | 1.18, 1.16, 1.20 | 0.89 | 58, 58, 59 | 61, 61, 60 |
| `harsh` | 1.88, 2.06, 1.77 | 2.03, 1.73, 1.45 | 0.92 | 74, 87, 62 | 89, 69, 64 |
| `tiny-sources` | 2.37, 2.65, 2.56 | 2.36, 1.96, 2.27 | 0.89 | 53, 73, 72 | **118**, 87, 94 |
| `flat` | 1.60, 2.14, 1.78 | 1.49, 1.25, 1.39 | 0.78 | 66, 69, 62 | 64, 60, 62 |
| `late` | 1.65, 2.02, 1.90 | 1.55, 1.33, 1.58 | 0.82 | 58, 62, 60 | 62, 60, 61 |
| `hot-spot` | 1.47, 1.72, 1.54 | 1.30, 1.07, 1.42 | 0.84 | 59, 58, 60 | 65, 60, 62 |
| `sparse-ids` | 1.39, 1.57, 1.69 | 1.34, 1.15, 1.26 | 0.80 | 59, 60, 60 | 62, 60, 62 |
| `city` | 1.60, 1.76, 1.97 | not run, 1.25, 1.35 | 0.74 | 59, 63, 70 | 61, 62 |
| `one-source` | 1.32, 1.77, 1.41 | **[no result](#one-source)** | | 58, 60, 61 | |

No shape that was measured costs more by its median. Those of `harsh` differ by less than equal runs do. The series reached its time limit before its three lightest loads, and once before `city`.

**Some delays are longer.** Acks of tiny sources take 87 to 118 against 53 to 73. In most loads a price takes about 610 against 515. And so do reads while a node is frozen, which was not traced:

| | version 3 | version 4 |
|---|--:|--:|
| A node frozen: the longest pause | 2,330, 2,074, 2,112 | 2,662, 2,074, 2,176 |
| Fresh | 627, 790, 701 | 1,318, 1,133, 701 |
| Price | 2,086, 1,728, 2,317 | 2,803, 2,752, 2,496 |
| Single read | 1,370, 838, 790 | 1,286, 1,056, 1,069 |
| 300 cells | 326, 162, 159 | 797, 736, 778 |
| With reads: single read | 13.6, **20.8**, 15.1 | 15.9, 13.8, 14.2 |
| GiB | 3.70, 3.84, 3.58 | 3.47, 3.23, 3.38 |
| The city policy: single read | **112, 4,608, 36** | **20.3**, 16.1, **29.5** |
| GiB | 5.49, 5.30, 5.06 | 5.09, 4.88, 5.16 |
| No reads: GiB | 3.55, 3.76, 3.39 | 3.25, 3.17, 3.30 |
| `harsh`: GiB | 4.75, 4.55, 4.60 | 5.29, 4.10, 4.07 |

### Light loads

49e901c7 and c499f8b3 then took turns at the loads that were left, with no reads. The nodes had 2 CPUs of a busy machine, and a real disk. The host took 24 CPU-seconds during version 3's second run of the first row, and 31 during version 4's first of the fourth.

| cores | version 3 | version 4 | ratio of the medians | ack, version 3 | version 4 |
|---|--:|--:|--:|--:|--:|
| `--scale 0.01` | 0.54, 0.72, 0.59 | 0.65, 0.64, 0.61 | **1.08** | 59, 69, 62 | 60, 62, 60 |
| `--scale 0.1` | 0.73, 0.86, 0.73 | 0.78, 0.76, 0.77 | **1.05** | 61, 64, 60 | 62, 65, 63 |
| That with `--clients 100` | 0.88, 1.19, 0.91 | 1.05, 1.07, 1.03 | **1.15** | 69, 98, 76 | 77, 86, 86 |
| `--scale 0.1 --shape one-source` | 0.81, 0.85, 0.79 | 0.79, 0.68, 0.64 | 0.84 | 62, 72, 61 | 71, 61, 65 |
| That at 0.3, with `--fill 0s --settle 10s` | 1.20, 1.23, 1.24 | 0.84, 0.87, 0.98 | 0.71 | 72, 74, 82 | **160**, 66, 70 |

**The lightest loads cost 5 to 15% more** by their medians, though those lie within version 3's range. Many clients also take more memory: 2.6 to 3.1 GiB, against 2.1 to 2.2.

### One source

Version 4's fill never ended with `--shape one-source`, in all three runs, though the cluster took the whole 600,000 a second. The fill waits for each batch's ack, and closes a batch at 8,192 events.
One 50 ms tick of that source has 12,000, so the fill gains on the clock only if an ack takes under 50 ms. Version 3's could, by [the half beat](../wake-ups.md#the-half-beat), and version 4's takes a whole beat.
So **a sender that waits for each ack makes 20 requests a second**, fewer than in version 3. In one run of c499f8b3 the fill stuck in the same way, and with [four ticks in a batch](../bugs/JUDGE-17-the-fill-of-one-source-never-ends.md) it ended in about 20 s.

## Flink and Redis

These took turns with c499f8b3 on four CPUs of a machine whose others were busy, at a load average of 50 to 130. Files were on a real disk, where [the earlier runs](full-windows.md#flink-and-redis) had them in memory.

Flink 2.3 with heap state and `bench --scale 0.1 --reads 0` both had full windows, and were measured for 60 s at 200,000 events a second. Flink's figure is halved, as it would run in both regions. Both verified their answers.

| thousand events per CPU-second | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| Flink | 229 | 238 | 209 |
| twinsurge | 234 | 293 | 272 |
| The ratio; the target of 1.5 is **missed** | 1.02 | 1.23 | 1.30 |

The earlier ratios were 1.41 to 1.59. The syncs are the likely difference, but the two set-ups were not run in turn.

Redis 7.0 had one thread, 3 million keys, and no writes, replicas or persistence. It served 25,000 GETs a second, and then 250 MGETs of 300 keys.
twinsurge served that mix at once (`bench --scale 0.02 --reads 50 --fill 5s --settle 5s --duration 15s`), from 60,000 cells with nearly empty windows. Half of its single reads are of windows.

| cores | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| Redis: GETs; MGETs | 0.40; 0.14 | 0.42; 0.18 | 0.47; 0.14 |
| twinsurge: without the reads; with them | 0.54; 1.20 | 0.70; 1.67 | 0.54; 1.61 |
| What the reads add, over Redis's sum | 1.2 | 1.6 | 1.7 |
| Single read, ms: Redis; twinsurge | 0.13; 14 | 0.17; **26** | 0.27; **30** |

## Python

`clients/python/rates.py` had one CPU. The first three runs, at c15da105, had all six nodes on its sibling hyperthread and a load average of 85 to 145. The others, at c499f8b3, had the nodes on two other CPUs and one of 33 to 49.

| | thousand events a second | reads a second on one thread | on 16 |
|---|--:|--:|--:|
| First, JSON | 174, 140, 170 | 178, 301, 310 | 542, 911, 456 |
| Streams | 290, 58, 263 | 129, 217, 257 | 434, 328, 856 |
| Then, JSON | 345, 355, 357 | 1,144, 2,137, 2,148 | 3,801, 4,276, 4,237 |
| Streams | 356, 357, 352 | 1,142, 1,584, 1,301 | 2,862, 3,243, 3,169 |
