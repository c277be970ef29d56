# The three failures at the full load, on separate machines

## The question, written before the runs

Does version 4 come through the concert with a rescale, the ten-minute cut and the paused owner at the full load, with its reads, full windows and real disks, and with every recount right? Do memory and disk level off after 30 minutes of events?
One machine can't say: it has 40 GB of disk, and the cut needs about 80 in each region.

A separate machine has about 24 GB, and the cut needs 30 on each of three nodes before the windows are counted. So the smallest cluster that holds it has six nodes a region, with two log replicas each.
They have two cores each, and each region has a spare for the concert and a sender of eight cores.

The first cut there drained slowly, on machines that live traffic kept half busy. So the final code also gets the same cut on machines of four cores: how fast is the drain when there are cores to spare?

A disk that was held to 100 operations a second never showed as slow in status. Does the paused owner also come through with 25, which makes a sync take 100 ms or more?

## The answers

**All eight recounts were right**, no epoch had two owners or went back, and nothing was shed outside the overload. Memory and disk level off.
**No scenario met its whole gate.** The drain took 345 s, or 81 with cores to spare, against 60. An add took 77 s, against 60. On the slower disk a checkpoint was 22 s old, against 15.
Single reads miss their 20 ms on the two-core machines even in calm. These clusters have 24 and 48 cores, where the gates allow 12.

Each run was made once. The code is c499f8b3 unless that is said; the few fixes of recovery that followed it were not run here.

## Method

The machines are virtual and 80 ms apart. A tunnel carries each one's traffic on its own cores, so twelve two-core machines were 47% busy while their nodes used 5.7 cores.
[`scripts/fleet-host`](../../scripts/fleet-host) ran on every machine, senders included. An interval of 10 s is *excepted* for a limit if a host took a quarter of some machine's time, or the p99 of all bare echoes reached half of that limit.
[results/three-failures](results/three-failures) has every interval, as `scripts/fleet-intervals --limit-ms 100` prints it. Times are p99s in ms.

    export SERVERS=6 DOMAINS=7          # for the concert, SERVERS=7 SPARES=1
    scripts/fleet load cut --scale 1 --scenario long-cut --cut 600s --fault-at 60s --heal-at 660s --duration 1740s --seed 501 --start-at $T
    scripts/fleet load concert --scale 1 --scenario concert --fault-at 30s --duration 210s --seed 502 --start-at $T
    scripts/fleet load paused --scale 1 --scenario paused-owner --fault-at 30s --overload 24e6 --duration 150s --seed 503 --start-at $T

Each began about 8 minutes before `$T`, to fill the windows. `scripts/fleet watch --cells 100` ran beside it.

## The ten-minute cut

| | drained in | recounted | cores in the cut; the drain | memory at its peak | disk at its peak |
|---|--:|--:|--:|--:|--:|
| Two cores, at 263c8dce | **289 s behind after 540**, when the load ended | 4.20 billion | 5.6; 9.2 | 26 GiB | 163 GB |
| Two cores | **345 s** | 5.28 billion | 5.0; 8.7 | 26 GiB | 142 GB |
| Four cores | **81 s** | 5.28 billion | 5.4; 17.8 | 29 GiB | 122 GB |

The first run lasted only 1,200 s, and the others were made longer to see the drain's end. The first two had different machines, so their difference says little about the code.

Each cell below has the median interval, the worst, and the misses among the intervals that are not excepted.

| | intervals | ack (100) | single read (20) | 300 cells (100) | fresh (500) |
|---|--:|---|---|---|---|
| Two cores: the cut | 60 | 71, 118; 0 of 33 | 26, 62; **29 of 29** | 48, 161; 0 of 33 | 222, 258; 0 of 33 |
| The drain | 35 | 135, 198; **21 of 21** | 95, 1,184; all excepted | 286, 1,210; **21 of 21** | 448, 998; **7 of 21** |
| Afterwards | 73 | 85, 499; **5 of 44** | 38, 204; **22 of 22** | 96, 819; **18 of 44** | 429, 794; **2 of 44** |
| Four cores: the cut | 60 | 66, 105; 0 of 31 | 20, 78; **4 of 29** | 38, 114; 0 of 31 | 222, 264; 0 of 31 |
| The drain | 9 | 140, 161; **7 of 8** | 63, 87; all excepted | 126, 188; **6 of 8** | 387, 544; **2 of 8** |
| Afterwards | 99 | 70, 107; 0 of 37 | 25, 72; **16 of 30** | 44, 110; 0 of 37 | 400, 451; 0 of 37 |

**What limits the drain is CPU.** On four cores, 12 more cores merged about 15 million events a second: 800 ns each, where [one machine](../drain-speed.md) needs 560. On two, the busiest machine is at the backlog's target of 90%, stolen time included, while the median one is two thirds busy.
The logs share that unevenly. In the first run, 500 s after the heal, the east's four were 107, 6, 354 and 0 s behind. The slowest one's leader had the busiest machine, and stayed near its floor until the others ended.

The first run's profiles are flat. In calm, system calls took 14%, `knownCells.sift` 5% (since halved), futexes 3% and `memmove` 2.5%. In the drain, system calls took 19%, a third of that in `pwrite`, and no other function over 3% by itself.

**Memory and disk.** From the 30th minute of events to the 44th, the four-core cluster stayed between 19.3 and 20.2 GiB, and between 51 and 57 GB. The other had 20.3 to 20.5 GiB and 55 to 66 GB once its logs were trimmed. Both disks were at their smallest in the end.
The targets are 18 and 50, which twelve nodes miss.

## The concert

A node joined each region as the crowd came, and then the concert's own was removed. An add ends when status says settled.

| | add | remove | longest pause | ack | single read | 300 cells | fresh | excepted |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 263c8dce | 44 s in the east, **109** in the west | **81 s** | **1,523** | **605** | **110** | **238** | **810** | 14 of 21 |
| c499f8b3 | **77 s** | 48 s | 448 | **144** | **107** | **344** | **531** | 16 of 21 |

So the delays are inconclusive, and the promise of 5 s held. The first run's pause came in the seconds of the join, and was not traced.
Its slow moves were ranges that stayed `loading` for 40 to 60 s on machines that were 70 to 85% busy, where a load [gives way](../giving-way.md) down to an eighth of a core.

## The paused owner

For 30 s, 24 million events a second were due, and east-1's disk was capped. From 5 s into that, east-2 was frozen for 8 s. In the second row the cap came and went 2 s late.

| | operations a second | due, over the most taken | epoch changes | oldest checkpoint | memory | no multiplier for | oldest watermark | as before, after |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 263c8dce | 100 | 4.1 | 12 | 14.6 s | 22.3 GiB | 6.3 s | 8.8 s | A host took 70% from then on |
| c499f8b3 | 100 | 3.9 | 28 | 15.4 s | 21.8 GiB | 7.3 s | 4.0 s | 10 s |
| c499f8b3 | 25 | 3.5 | 29 | **21.9 s** | 24.1 GiB | 11.0 s | 11.7 s | 20 s |

The benchmark counts checkpoints in whole seconds, and so passes 15.4. **Its `recovery_s` was missed in all three**, as single reads were over 20 ms after the overload, just as before it.
The cap counts every write, and not only syncs, so 25 is harsher than the 100 ms that the benchmark adds on one machine. With it, shard 0 had no leader while east-2 was frozen, and east-1 went on probation only as the cap ended.
