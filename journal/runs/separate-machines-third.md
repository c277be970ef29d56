# Large regions, after the throttles and wide reads were mended

## The questions, written before the runs

[The last runs](separate-machines-again.md) left four causes, which have [been worked on](../large-regions.md). One machine has neither the cores, nor the cost of a packet, nor hosts that stall one node at a time, nor a real power cut.

1. Do 2 × 12 one-core machines take a step from nothing to the standard load with its reads? What is the most that they hold? Is every acknowledged event kept when a region loses power?
2. Do 2 × 48 carry that load, also while a domain is partitioned for two minutes and returns? As events and reads rise together, where do they give out, and do they then level off?
3. Does a cluster of three one-core machines a region grow to 48, and to 100, within the promise on rescaling? With logs added, does it then take 80% of what one founded at 100 does?

**The answers.** Every recount was right. 2 × 48 carry the standard load and all its reads, also through the partition, but **hosts' stolen time makes that inconclusive**. They take 10 million events a second, but not with 500,000 cells, and mostly not within the promise on watermarks.
**2 × 12 miss the gate**, and **the growth to 100 misses its promise**. Since the gates don't hold, 1,000 machines were not run.

The method is [the last runs'](separate-machines-again.md): empty windows, 80 ms between the regions, and a load that starts at its full rate 2 s before the measurement. An interval is *excepted* if a host took a quarter of some server's time, or an echo took 125 ms.
2 × 12 had two senders, and the others four. Builds before 9be2db34 logged their throttles, and those marked † had no 4 ms target for surging reads.

    scripts/fleet serve --shards 8
    scripts/fleet load j --scale 5 --cells 300000 --fill 2s --settle 3s --duration 70s --seed 417 --start-at $T
    scripts/fleet watch j 70 --cells 100

Four more runs never began, as their start time had passed: a growth, a partition, and twice a cluster founded at 2 × 100.

## The standard load, with its reads

Nothing was shed. Excepted intervals are in brackets.

| | commit | cells a second | ack p99 in each 10 s, ms | partial |
|---|---|--:|---|---|
| 2 × 12, before two of the changes | before bae90ab2 | 59,000 | (15,360 14,848 13,926 3,814 10,803 6,758) | in five intervals |
| 2 × 12, with two-way connections | 864494ce † | 99,000 | (7,578 4,838 445 114 104 98 90) 211 | in the first two |
| The same machines, without | 864494ce † | 101,000 | (758 678 97 222) 94 (106 126 1,158) | a watermark of 2.4 s |
| **2 × 12** | 9be2db34 | 100,000 | **10,496** (4,173 142) 92 (118 845 541 105 624) **2,022** 100 (152) | in the first |
| 2 × 48, 4 shards | bae90ab2 † | 100,000 | (91 82 85 86) | no |
| 2 × 48, 8 shards, before its power cut | 3086f5ab | 101,000 | (86 67) | no |
| **2 × 48, 4 shards**; 16 of the east away from 30 to 150 s | 442a8a7b | 100,000 | (99 78 73 126 92 299 79 84 98 96 110 96 131 105 88 755 116 106 157) | no |

In the last, a multiplier was missing for 2.1 s through the Go client, and 2.5 by the watch. The 755 ms is the return, when logs were being copied and [the planner changed](../large-regions.md#what-is-left).
On 2 × 12 a first load on new machines went far worse than a second, which may be their hosts supplying memory. That was not checked.

## A region loses power

The east was down for 12 s, and its marks were erased. No log needed an operator. Times count from the restart.

| | load | recounted | every watched cell priced | no longer partial | worst ack p99 |
|---|---|--:|--:|---|--:|
| 2 × 12 at 9be2db34 | half | 102M | 11 s | **Still 18 s behind after 67 s** | 3.0 s |
| 2 × 48 at 3086f5ab | standard | 184M | 12 s; a few were refused until 25 | 55 s | 4.1 s |

The first gained a tenth of a second each second, beside a machine that lost half of its time to its host. It ran before the latest changes to [the drain](../drain-speed.md).

## Events and reads together

Runs of 40 to 70 s, with `--cells 300000`. The figures are millions of events and thousands of cells a second.

| | shards | commit | offered | taken | events in the worst 10 s | ack p99, in the best and worst 10 s | oldest watermark |
|---|---|---|--:|--:|--:|---|--:|
| 2 × 12 | 4 | before bae90ab2 | 4, 200 | 2.8, 93 | 2.4 | shed | 7.5 s |
| | 4 | 9be2db34 | 4, 200 | 1.9, 123 | **1.5** | shed | 5.4 s |
| 2 × 48 | 4 | bae90ab2 † | 6, 300 | 4.7, 297 | 3.7 | shed | 2.7 s |
| | 4 | bae90ab2 † | 10, 500 | 5.5, 466 | 4.6 | shed | 5.6 s |
| | 10; hosts took up to 69% | c71e79b9 | 10, 500 | 6.2, 176 | 4.1 | shed | 8.0 s |
| | 4 + 4, with the trial of paced reads | 3cff4662 | 10, 500 | 9.6, 217 | 7.2 | 12 s; shed | 3.8 s |
| | The same cluster next, without | 3cff4662 | 10, 500 | **10.0, 404** | 10.0 | 183 ms; 541 | 2.4 s |
| | 8 | 3086f5ab | 10, 500 | **10.0, 300** | 8.3 | 1.3 s; 12 | 6.2 s |
| | 8 | 3086f5ab | 15, 750 | 11.6, 269 | 10.7 | shed | 9.2 s |
| 2 × 100 | 4, with more ordered in its last 20 s | 3086f5ab | 20, 1,000 | 4.5, 564 | 3.9 | shed | 6.5 s |
| | 4 + 12 | 3086f5ab, with the wait for joins | 20, 1,000 | 19.9, 471 | 12.9 | 4.9 s; shed | 4.8 s |

So 2 × 48 level off, at four to six times the events of 2 × 12 and two to three times the reads. **None of these was held**, by the watermark's 2 s, though the best run's last 30 s were, with 465,000 cells.
2 × 12 fell to three quarters of the standard load once. With four shards the logs' leaders are full. With eight the median machine is 50 to 60% busy, and the limit is whichever node with ranges has the worst host.

## Growth

Both regions grew at once from three nodes, at a tenth of the standard load. [The entry](../large-regions.md#growth-from-three-nodes) has three earlier attempts, which all missed.

| to | commit | the busiest founder before | no multiplier for | ack p99 | oldest watermark | settled in |
|---|---|--:|--:|--:|--:|---|
| 48 | 442a8a7b | 79% | 0.9 s | 2.5 s | 2.5 s | 33 s |
| 100 | 3086f5ab | 81% | **12.9 s** | **11.4 s** | 10.4 s | The west in 70 s. **The east had not after 200**, at eight ranges a time |
| 100 | The same, with the wait for joins | 91% | 4.9 s | **8.4 s** | 7.9 s | 62 s |

Raising 4 shards to 8 at 3cff4662 gave some reads a watermark of zero, which [was mended](../adding-logs.md). In the last run, raising 4 to 16 took 36 s, and no answer was partial.

At 48 nodes the grown cluster took 96 and 100% of the founded one's events, on other machines. At 100 there is no founded one to compare with.
