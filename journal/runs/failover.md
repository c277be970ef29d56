# Dead, slow and returning nodes, with passive standbys

These are all the runs behind [the changes to failover](../failover.md), in their order within each table. They had seven CPUs of a busy machine, whose speed varied by a third from minute to minute.
Nodes and senders had separate CPUs, and data was in memory. Windows held two minutes at most. The builds had added tracing. **Every recount that was made was right**; a failed run on a ramp makes none.

## A node killed or frozen

The nodes had five CPUs, and all the reads of the full load. Each row has the changes of those above it.

| build | scale | fresh p99, ms (2,000) | no multiplier, ms (3,000) | single read p99 | 300 cells p99 |
|---|--:|--:|--:|--:|--:|
| 8a88929d | 0.5 | 1,427 | 2,266 | 1,261 | 1,203 |
| The twin is asked at once. A vote was split | 0.5 | 1,856 | 2,214 | **failed** | 1,184 |
| The same | 0.5 | 1,107 | 1,946 | 1,133 | 730 |
| Any whole answer will do; no split votes | 0.4 | 1,056 | 2,227 | 1,133 | 730 |
| No lock; no probe of the dead voter | 0.5 | 1,184 | 2,150 | 1,114 | 730 |
| The same, `freeze-node` | 0.5 | 1,286 | 2,150 | 1,133 | 1,062 |
| The same, with two fifths of the reads, three CPUs and checkpoints every 5 s | 0.1 | 560 | 2,253 | 1,018 | 214 |
| 256 connections, with checkpoints every 5 s | 0.4 | 464 | 2,022 | 890 | 201 |

A first run of 8a88929d, at 0.4 with only that share of the reads, held the gate and failed no read.

At the full load, with the nodes on 12 cores of a quiet machine, a227a237 held the gate in three runs: freshness was 602, 550 and 701 ms, and single reads 1,184, 749 and 858 ms, with none failed.
With `--shape harsh`, freshness was 474, 915 and 566 ms. The windows were not full.

## `kill-domain`

Eighteen nodes shared six CPUs, or five by HTTP, where standbys were made passive by their flag. Nothing was late or shed in any run.

| way in | scale | CPUs used | longest pause, ms | replaced in, s |
|---|--:|--:|--:|--:|
| The Go client | 0.2, 0.3, 0.3 | 2.9, 3.2, 3.1 | 1,971, 1,830, 2,061 | 25, 28, 26 |
| HTTP, 40 sources | 0.04 | 2.9, 1.7, 2.1 | 2,138, 2,138, 1,984 | 25, 26, 27 |

## At half of a ramp's capacity

Here the east's nine nodes share one or two CPUs, and the load is half of what a ramp has found. A lost domain is frozen, and a third of the CPU goes with it. A slow node gets a tenth of its share, and then a third.
An idle node costs CPU too, so the survivors have almost none to spare.

| fault | CPUs | million events a second | busy before | result |
|---|--:|--:|--:|---|
| Slow | 2 | 2.4 | 68% | Held |
| Domain | 2 | 2.4 | 75% | **Failed**: 7.5 s partial or refused after the loss, 3.5 after the replacement and 0.5 after the return |
| Slow, by HTTP | 2 | 1.4 | 66% | Held |
| Domain, with the new limit of reads | 2 | 2.4 | 71% | Nothing was late in its first 30 s. It was stopped then, as its data had outgrown the memory set aside. So was the next, at its start |
| Slow | 1 | 1.4 | 59% | **Failed**: 25 s partial, from when its log was copied at full speed |
| Domain | 1 | 1.4 | 64% | **Failed**: 7 s after the loss, and then 24 and 25 s, likewise |
| Slow, with rests in the copy from here on | 1 | 1.4 | 82% | The machine had slowed, and the load was not held before the fault |
| Domain | 1 | 1.4 | 80% | **Failed**: 20 s partial after the loss. It caught up during the replacement, and was then stopped for memory |
| Slow, after a new ramp | 1 | 1.1 | 54% | Held |
| Domain | 1 | 1.1 | 73% | **Failed**: partial from the loss to the end, 30 s after the return, with intake down to a third and one answer 63 s old. The CPU was full throughout |
| Slow | 1 | 1.1 | 57% | Held |
| Slow, by HTTP, twice | 2 | 1.4 | 49%, 46% | Both held |

### With the needless work shed

These lose a domain in the same way, before and after the fixes of [STATE-41](../bugs/STATE-41-needless-work-after-a-lost-domain.md). The loads are from the earlier ramps.
Seconds are those in which answers were partial or missing, beyond the 5 allowed.

| build | CPUs | busy before | after the loss; replacement; return | intake in the worst 5 s | oldest answer, s | |
|---|--:|--:|--:|--:|--:|---|
| Before | 1 | 99% | **10** and more | | | Another cluster was on its CPU by mistake, and it was stopped |
| Before | 1 | 52% | **12**; **0.5**; 0 | **54%** | 5.4 | Takeovers took 8 to 9 s |
| After | 1 | 82% | **9**; 0; **5** | **75%** | 3.8 | Other work began on its CPU before the loss. Takeovers took 0.5 to 4.3 s, from younger checkpoints |
| After | 2 | 94% | **3.5**; 0; 0 | 99% | 3.0 | Work at idle priority shared its CPUs. A sender ended before its last line, so the script gave no verdict |
| Before | 2 | 64% | **7.5**; 0; **0.5** | **75%** | 3.8 | |

## `concert`

At scale 0.3, on five CPUs. **The steady gate was missed**, mostly as moves began. Before the crowd, single reads had a p99 of 13 ms, and of 19 ms with the harsh shape.

| shape | pause, ms (1,000) | add; remove, s (60) | ack p99 (100) | single read (20) | 300 cells (100) | fresh (500) |
|---|--:|--:|--:|--:|--:|--:|
| standard | 315 | 12; 5 | 93 | **67** | **183** | 326 |
| harsh | 309 | 12; 8 | **155** | **138** | **730** | 429 |

At the full load on those 12 quiet cores, the standard shape held in three runs, with pauses of 0.22 s and single reads of 16 to 18.5 ms.

## The others

| check | result |
|---|---|
| A log's majority in one domain; a stuttering leader; syncs of 3 s | Each held |
| Past reads of 14 million riders, on nodes of 1,024 MiB | **1,232 MiB**, on four shared CPUs. With Go's limit lowered, and seven CPUs, 950 |
| One client's flood in a cut | **Failed twice.** A small client had 2 of 178 sends refused after the heal. With an overdraft of a quarter, which was not kept, 22 of 180: the merge filled the windows, and stood still. [With standbys counted at their true size](../bugs/NEW-5-a-flood-in-a-cut-refuses-everyone.md), it held twice |
| `chaos --faults narrow_cut --passive`, for 3 minutes | No violation |
| `every_disk_slow` | It held twice. Three runs on starved CPUs failed, also outside the fault. Then the longest gaps were 3.3 s and **5.6 s**, of 5 allowed. With whole turns, and a change to climbing prices' watermarks, they were 2.3 s and under 2.2 |
