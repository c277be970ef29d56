# Large regions, settled and with full windows

## The questions, written before the runs

[The last runs](separate-machines-third.md) missed their gates or were inconclusive, and began at the full rate with no time to settle. One machine has neither the cores, nor the cost of a packet, nor a real power cut.

1. Once the load has settled for 15 s, do 2 × 12 and 2 × 48 one-core machines carry the standard load with its reads: nothing shed or partial, and an ack p99 under 250 ms? What is the start like?
2. Do 2 × 48 keep that while a domain is away for two minutes, and returns? Does either lose an acknowledged event when a region loses power, and how soon is it level?
3. What is the most that each holds, as events and reads rise together?
4. Does a cluster of 2 × 3 grow to 2 × 100 within the promise on rescaling, and then hold 80% of what one founded at that size does, on the same machines?

1,000 machines will be run only if the gates of 1 and 2 hold.

2 × 12 are also run once before the code is final, so that what goes wrong there can still be mended.

The growth's founders were nearly full. Is it smooth at a third of that load, from under half busy, as the sizing guide advises?

## The answers

**Every recount was right.** **2 × 12 miss the gate**, at the start and with full windows. 2 × 48 kept its limits but for the 10 s in which the domain was lost, yet most of their intervals are excepted, so **that is inconclusive. So 1,000 machines were not run.**
2 × 48 took 10 million events and 500,000 cells a second for 40 s with no watermark over 1.3 s, which is four times what 2 × 12 held. **The growth to 100 broke its promise** from full founders, and kept it from half-busy ones.

Each run was made once, at c499f8b3 unless that is said. The few fixes of recovery that followed it were not run here. 2 × 12 had 4 shards and two senders, 2 × 48 had 8 and four, and 2 × 100 had 16 and six.
An interval is *excepted*, and in brackets, by [the same rule](three-failures.md#method), with a limit of 250 ms. Stolen time was always the reason: among 100 machines, one nearly always loses a quarter.
[results/separate-machines-fourth](results/separate-machines-fourth) has every interval. A watermark's age is as the Go client got it, so it includes a read's wait. All these runs and [the three failures](three-failures.md) took 330 core-hours.

    scripts/fleet load start --scale 1 --fill 2s --settle 3s --duration 120s --seed 512 --start-at $T
    scripts/fleet load step --scale 5 --cells 300000 --fill 20s --duration 40s --seed 523 --start-at $T     # 80 s apart, on the same cluster
    scripts/fleet load full --scale 1 --scenario kill-node --duration 400s --seed 511 --start-at $T         # on a new one
    GROW=1 scripts/fleet load grow --scale 0.1 --fill 20s --scenario kill-node --duration 180s --seed 530 --start-at $T

## The standard load, with its reads

Nothing was shed in these.

| | ack p99 in each 10 s, ms | partial |
|---|---|---|
| 2 × 12, from nothing | **3,635 1,728** 110 106 (149) 135 148 122 (147) 114 96 (102) | **In the first** |
| 2 × 12, full windows | **864** 144 128 **267** (146 126 126 1,248) 204 | No |
| The same at 263c8dce, with 8 minutes for the fill and not 13 | 538 to 11,264, all excepted | **Throughout** |
| 2 × 48, from nothing | (76 83 90 72 71 69 68 66 68 66) 66 66 | No |
| 2 × 48, full windows | (146 96 100 88 85 88) | No |
| Then 16 of the east away for two minutes | (608 82 93 87 71 65 72 85 74 77) 64 (63) | None that the watch saw; one answer came 3.1 s old |
| And back | (79 71 68 73 71 68 65 72) | No |

At the loss some multipliers were missing for 4.3 s. The return, which cost 755 ms in the last runs, no longer shows.

The run at 263c8dce never settled. Its fill left one log of each region 1 to 3 minutes behind its twin, and with the reads on, most machines were over 85% busy or stolen. About 50 standbys were awake in each region, half of the wakings because "the publisher keeps being late", and eight moves were always under way.
Loading windows took 12% of the west's CPU after the power cut. To wake and move nothing on full machines might save a fifth of a node's CPU, but a node is only half of such a machine's load. That was not tried.

## A region loses power

The east was down for 12 s, at the standard load with full windows, and its marks were erased. No log needed an operator. Times count from the restart.

| | recounted | shed | every watched cell priced | no longer partial | worst ack p99 |
|---|--:|--:|--:|---|--:|
| 2 × 12 at 263c8dce, already behind, cut one by one | 2.25 billion | **91 million** | about 40 s | **Falling further behind after 135 s** | shed |
| 2 × 12 | 2.28 billion | 0 | 25 s | **Still 13 s behind after 138 s** | 12 s |
| 2 × 48 | 2.60 billion | 0 | 16 s | 66 s | 1.1 s |

All miss the 15 s for serving. A few multipliers were refused now and then for as long as the backlog lasted.

## Events and reads together

The figures are millions of events and thousands of cells a second. Reads that waited from before the measurement can lift the latter over what was offered. A wide read gives up after 10 s, and "failed" is over 1% of them in some interval.

| | offered | taken | worst ack p99 | worst p99 of 300 cells | oldest watermark | excepted, of 4 |
|---|--:|--:|--:|--:|--:|--:|
| 2 × 12 | 1.5, 75 | 1.5, 75 | 85 ms | 0.1 s | 1.0 s | 1 |
| | **2.5, 125** | 2.5, 124 | 146 ms | 0.2 s | 1.0 s | 1 |
| | 3, 150 | 3.1, 150 | 8.1 s | 4.2 s | 3.7 s | 2 |
| | 4, 200 | 3.6, 151 | shed | failed | 8.0 s | 0 |
| 2 × 48 | 4, 200 | 4.0, 199 | 91 ms | 4.1 s | 2.8 s | 4 |
| | 6, 300 | 6.0, 302 | 136 ms | 1.2 s | 1.7 s | 3 |
| | 8, 400 | 8.0, 411 | 714 ms | 9.6 s | 1.8 s | 4 |
| | **10, 500** | 10.0, 520 | 432 ms | failed in the first 20 s | 1.3 s | 4 |
| | 15, 750 | 11.7, 299 | shed | failed | 15 s | 4 |
| 2 × 100, grown | **10, 500** | 10.0, 507 | 758 ms | 3.2 s | 1.9 s | 4 |
| | 15, 750 | 15.1, 750 | 1.3 s | failed | 3.4 s | 4 |
| | 20, 1,000 | 19.7, 539 | 9.7 s | failed | 5.8 s | 4 |
| 2 × 100, founded | 10, 500 | 10.0, 497 | 114 ms | failed in the first 10 s | 2.2 s | 3 |
| | 15, 750 | 15.0, 594 | 254 ms | failed | 4.3 s | 4 |
| | 20, 1,000 | 20.0, 593 | 592 ms | failed | 3.1 s | 4 |

Bold is the most with every watermark under 2 s. Past that, events level off, also on 2 × 12, but the reads of 2 × 48 fall by two fifths.
**By the watermark, 200 machines hold no more than 96.** The median machine was 40 to 50% busy and the busiest 70%, while some lost a third to a half of their time. Wide reads give out first, as each waits for the slowest node. The senders' own timers were up to 150 ms late.

On the same machines, the grown cluster took 98% of the founded one's events at the highest step, and 91% of its cells. But its acks took 16 times as long, and the founded one's limit for events was not reached. So 80% is shown for what is held, and not for the most that can be taken.

## Growth

Both regions grew at once from three nodes to 100, and then from 4 shards to 16.

| scale | the founders before | no multiplier for | longest pause | ack p99 | oldest watermark | settled in | the shards |
|---|---|--:|--:|--:|--:|---|---|
| 0.1 | 58 to 79% busy, and 4 to 18% stolen | **5.8 s** | **15.4 s** | 9.0 s | 9.6 s | The east in 72 s; both in 215, after the load had ended | 41 s, with no load |
| 0.03 | 47 to 63% | 4.1 s; 4.5 by the watch | 4.1 s | 2.7 s | 1.8 s | 46 s | 29 s |

At 0.1 the west's founders were struggling before any node joined, with a pause of 4.6 s. At the joins west-1 counted as down, and the region had no planner. The west then moved its logs one at a time for about a minute, and its ranges 8 or 16 at a time.
A first set of steps was called off before it sent anything, as the west had not settled.
At 0.03 the joins cost 3.7 s. The 4.1 s came while shards were being added, and held up one of the watch's 100 cells. It was not traced.
