# Version 4 at the full load, and with full windows

Version 4 had never run at scale 1 with full windows, and most of its gates had been judged only at smaller scales. These are all the runs that were made to answer that.
The machine was a virtual EPYC of 32 CPUs that ran nothing else, a fresh one for each section. Its host had other tenants: "stolen" is the CPU-seconds that they took during a run.
**Every recount of version 4 that was made was right, and those runs shed nothing.** Runs that were ended at their time limit made none, except as noted.

[`timed`](results/full-load/timed) made each run through `scripts/on-cores`. `scripts/profile` ran for 10 to 14 s of each steady measurement and rush, except at a227a237 and against version 3, and its cost is in the figures.
Times are p99s in ms. Where a gate held, those of acks and single reads are the worst of the fixed 10 s intervals, which can be a little under the gate's sliding figure.

## Full windows, at 66ec984a

A fill takes five minutes, so [`full-windows`](results/full-load/full-windows) measures four things after each: 30 s with reads and 30 s without on 6 cores, and then a mirror and a killed region on 12.
The nodes were started on 6 cores, also after the kill, so each had 9 threads where a start on 12 would give 15. Measuring began 20 s after a fill at three times the full rate, just as the windows became full.

| | run 1 | run 2 | run 3 | target |
|---|--:|--:|--:|--:|
| Fill, million a second | 5.9 | 6.3 | 6.0 | |
| Cores in each 10 s with reads | 4.28, 4.66, 4.20 | 3.99, 4.22, 4.08 | 4.39, 4.75, 4.04 | 6 |
| Without | 2.77, 2.76, 2.82 | 2.78, 2.87, 2.81 | 3.08, 2.99, 2.79 | 2.22: **missed** |
| Ack | 72, 78, 69 | 67, 68, 66 | 77, 84, 69 | 100 |
| Single read | **21.6, 32.5, 21.9** | 17.1, 19.2, 18.0 | **24.6, 27.7**, 18.9 | 20 |
| 300 cells; fresh; price | 64; 323; 778 | 34; 302; 650 | 52; 315; 714 | 100; 500; 2,000 |
| Oldest watermark; a multiplier's | 379; 966 | 330; 883 | 386; 986 | 2,000 |
| Memory at its peak; 20 s after the reads, GiB | **18.5**; 17.4 | 17.9; 17.4 | **19.0**; 17.7 | 18 |
| Disk at the start; at 30 s; at 120 s, GB | 42.8; 38.4; 40.6 | 41.8; 37.5; 39.6 | 43.5; 38.8; 41.2 | 50 |
| Of that, checkpoints; logs, at about 17 s | 29.6; 8.8 | 28.5; 8.8 | 30.1; 8.6 | |
| A mirror of the whole map, in cores of its node's profile | 0.028 | 0.024 | 0.024 | 0.05 |
| `restart_s` | **21.8** | **20.9** | **24.0** | 15 |

- **The disk grew by 1.5 GB a minute**, with 14 minutes of growth to go: about 60 GB. Dead price steps have since been kept out of the windows' packs, which was not run with full windows at this scale.
- **The restart is bound by CPU**: the nodes used 11.5 to 11.8 of their 12 cores for 20 s.
- The mirror's figure counts the stream's functions at one node, and leaves out what the other nodes spend on its reports. All nodes together used 2.7 to 3.4 cores in those intervals, but they were being profiled, and had just been given six more cores.
- Of 17.6 to 18.3 GiB resident, Go had 4.8 to 5.3 from the system, of which 1.4 to 1.8 were released. The rest is arenas. The heap's largest holders were `sheet.write` (392 MiB), `board.table.claim` (379), decoded Protobuf's `int32` slices (333) and `live.record` (216).
- With reads, of 3,837 millicores: the runtime 866, `window` 506, system calls 427, `arena` 235, `event` 227, `roster` 214, `layer` 197, `column` 161, and `ingest.knownCells.sift` 107. That last is absent from the top of the earlier profiles.

In turn with those ran `--scenario concert --shape harsh --fill 10s --settle 25s --duration 30s`, on 12 cores. It **missed its gate in all three**, with nothing stolen, and the cause was not traced. In the first, acks took 214 before the concert began.

| cores | ack | single read | fresh | pause | add; remove, s | GiB | GB |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 8.25 | **315** | **103** | **570** | 518 | 26.1; 12.1 | 12.7 | 18.3 |
| 8.19 | 86 | **28** | 330 | 227 | 12.2; 9.7 | 12.2 | 16.7 |
| 8.30 | **288** | **92** | **614** | 474 | 26.2; 12.7 | 12.5 | 18.6 |

## The first look, at 8a88929d

These had `--scale 1 --fill 5s --settle 30s --duration 20s`, but for the third row, with `--scale 0.3 --fill 13m --settle 20s`. **The host was busy**, more so with each round.

| on 6 cores | thousand events per CPU-second | stolen | ack | single read | GiB | GB |
|---|--:|--:|--:|--:|--:|--:|
| With reads | 455, 616, 585 | 0, 0, 0 | 68, 62, 62 | 14, 13, 11 | 5.3 to 5.4 | 6.7 to 6.9 |
| `--reads 0` | 705, 799, 877 | 0, 14, 2 | 63, 64, 62 | | 5.3 | 6.7 to 6.8 |
| The same at 0.3, with full windows | 488, 334, 216 | 0, 58, 29 | 59, 71, **138** | | 8.5 to 8.6 | 15.2 to 15.6 |

All nine runs of these three gates failed. "Failed" is over 1% of the reads.

| | stolen | nodes' cores | the benchmark's | ack | reads |
|---|--:|--:|--:|--:|---|
| `rush`, on 12 | 140 | 6.4 | 13.2 | 15,053 | Failed, with maps and mirrors. The benchmark's timers were 8 s late |
| Twice more | | | | | Not settled after 100 s, and ended |
| `--via http`, on 10 | 39, 366 | 9.2, 8.7 | 9.0, 6.9 | 134, 157 | Failed |
| Once more | | | | | Overloaded, 27 s behind after 100 s, and ended |
| `--via grpc`, on 10 | 5, 0, 299 | 9.5, 9.5, 9.2 | 9.5, 9.1, 8.0 | 132, 110, 11,469 | Failed |

Without reads, of 2,359 millicores: the runtime 432, `window` 371, system calls 254, `event` 234, `column` 199, `roster` 163 and `arena` 122.
By caller, counting took 458, splitting the feed 270, passive standbys' loading 217, and commits 172. The reads added 730.

## Faults and the rush, at a227a237

These had 12 cores, and `--fill 10s --settle 30s --duration 30s`. The node was dead for 10 s. All nine held their gates, with at most 3 s stolen.

| | cores | ack | single read | fresh | pause | GiB | GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `kill-node` | 4.6, 4.5, 4.5 | 309, 232, 291 | 1,184, 749, 858 | 602, 550, 701 | 2,214, 2,240, 2,240 | 7.2 to 7.5 | 9.5 to 9.7 |
| With `--shape harsh` | 6.7, 6.4, 6.8 | 285, 582, 286 | 1,018, 1,056, 1,075 | 474, 915, 566 | 2,163, 2,010, 2,202 | 12.0 to 12.5 | 16.8 to 17.6 |
| `concert` | 5.8, 5.8, 6.5 | 72, 68, 78 | 16.3, 18.1, 18.5 | 301, 290, 294 | 219, 214, 211 | 8.5 to 8.7 | 9.4 to 10.5 |

With the harsh shape acks were also slow away from the fault, which this gate doesn't judge: 582 in the last 10 s of one run, and 171 in the first of another.

The rush (`--fill 5s --settle 5s --duration 20s`) **failed three times more**. With 1 s stolen, single reads took 66 and 197, and maps failed. With 53 s, acks took 13 s; that run's time limit came during its recount, which was right.
The nodes used 6.7 to 6.8 cores and the benchmark 12.4 to 13.3, so its own process was profiled. A fifth to a quarter of it was in `Client.admit`, behind a lock that mirrors took for writing. [That was mended](../rush-and-plain-reads.md).

## The rush and plain clients, at 06036c00

These had `--fill 5s --settle 12s --duration 20s`. HTTP had `--fill 40s`, to time the fill, so its first 10 s may include the fill's after-effects.

| | stolen | nodes' cores | the benchmark's | ack | single read, in each 10 s | 300 cells | GiB | gate |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| `rush`, on 12 | much | | | 65 | 30, in its last 5 s | | | **Missed**, and ended at 70 s |
| | 2 | 6.80 | 8.7 | 62 | 16.7, 14.7 | 14 | 5.2 | Held; maps 14 |
| | 0 | 6.13 | 7.3 | 62 | 15.4, 15.9 | 12 | 5.3 | Held; maps 14 |
| `--via http`, on 10 | 9 | 9.39 | 9.5 | 3,533 | failed | failed | 12.9 | **Missed** |
| | 0 | 9.11 | 6.5 | 86 | 1,107, 63 | 461 | 11.8 | **Missed** |
| | 0 | 9.05 | 6.5 | 79 | 515, 50 | 486 | 12.4 | **Missed** |
| `--via grpc`, on 10 | 13 | 9.48 | 9.9 | 100 | failed | failed | 8.5 | **Missed** |
| | 0 | 9.50 | 8.1 | 89 | 66, 102 | 448 | 8.5 | **Missed** |
| | 4 | 9.50 | 8.4 | 92 | 1,370, 83 | 1,587 | 8.5 | **Missed** |

A wrong guess: the fill leaves over half of the machine idle, so one client's window seemed to bound it. With `--clients 10` it went at 5.8, 5.6 and 6.3 million events a second, and with one at 6.8, 7.0 and 6.4.

## Against version 3, at b50cb6b0

The two took turns on 8 cores, with `--fill 1m --settle 15s --duration 30s`. **The comparison of CPU failed**: `timed` can't print a report without `cells_read_per_s`, which version 3's lacks.
So only that release's acks and single reads were kept, and not its cores or the outcome of its recounts.

| | thousand events per CPU-second | cores | ack | single read | fresh | GiB | GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 49e901c7, with reads | | | **120**, 48, 47 | **27, 31, 28** | | | |
| b50cb6b0, with reads | 512, 464, 493 | 3.91, 4.31, 4.06 | 64, 64, 62 | 11, 11, 12 | 278, 275, 283 | 7.5 to 7.8 | 13.7 to 14.0 |
| 49e901c7, without | | | 41, 40, 41 | | | | |
| b50cb6b0, without | 674, 682, 701 | 2.97, 2.93, 2.85 | **122**, 64, 63 | | 314, 285, 262 | 7.4 to 7.5 | 13.8 to 14.3 |

With reads that is **8% below** [ea4957cd's median of 533](full-load.md#steady-with-reads). The machines differed, and one commit has given 455 to 616 on one machine, so neither a loss nor a gain is shown.

## Flink and Redis

Flink 2.3 with heap state and 66ec984a (`bench --scale 0.1 --reads 0`) took turns on four CPUs of another machine, a busy one. Both had full windows, and were measured for 60 s at 200,000 events a second.
**Both had their files in memory**, which spares twinsurge its syncs, and so favours it. Flink's figure is halved, as it would run in both regions. Both verified their answers.

| thousand events per CPU-second | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| Flink | 211 | 218 | 252 |
| twinsurge | 297 | 321 | 402 |
| The ratio; the target of 1.5 is **missed** twice | 1.41 | 1.47 | 1.59 |

Redis 7.0 then ran once on the same CPUs, with one thread and no persistence. 25,000 GETs a second took 0.38 of a core, or 15 µs each, and 259 MGETs of 300 keys took 0.16, or 2.0 µs a key.
Nearly the same mix, 24,000 single reads and 240 of 300 cells (`bench --scale 0.02 --reads 48`), added 0.61 of a core to twinsurge's 0.49 in one run: 1.2 times Redis's cost. It had 60,000 cells and nearly empty windows, and Redis 3 million keys.
