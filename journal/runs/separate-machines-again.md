# The reworked reads and standbys, on separate machines

## The questions, written before the runs

Since [the last runs](separate-machines.md), caps are [confirmed through a tree](../reads-at-scale.md), standbys are [passive](../passive-standby.md), and a node's logs share a worker.
One machine has neither the cores, nor the cost of a packet, nor a real power cut.

1. Do 2 × 12 one-core machines carry the standard load with its reads? When a region loses power, and then both, is every acknowledged event kept, and how soon is every range served?
2. Do 2 × 48 carry it, also while a domain is partitioned for two minutes and returns? As events and reads rise together, where do they give out, and do they then level off?
3. Does a cluster of three one-core machines a region grow to 48 under load, within the promise on rescaling? Does it then hold 80% of what one founded at that size does?

**The answers.** Every recount was right. Both clusters now take the standard events, with 60 to 100% of the reads. **No run passes the gate**: most miss it, and nearly all are inconclusive by its rule on hosts.
The larger gives out at 5 to 6 million events a second, and never answers much over 100,000 cells. The growth paused a multiplier for 7 s.

All are single runs from empty windows, on virtual machines that share their hosts, with 80 ms between the regions. Traffic goes through tunnels, so a machine that was 60% busy gave its node 0.27 of the core.
The builds but the first also logged their throttles twice a second. Each machine sampled `/proc/stat`, and sent a neighbour five UDP echoes a second.
An interval of 10 s is *excepted* if a host took a quarter of some server's time, or an echo took 125 ms. Among 96 machines that was nearly always so: one to seven at a time lost up to half.

    scripts/fleet serve --shards 14                                              # 4 on 2 × 12
    scripts/fleet load b --scale 1 --fill 2s --settle 3s --duration 160s --seed 303 --start-at $T
    scripts/fleet watch b 160 --cells 100

## The standard load, with its reads

| | commit | seconds | events a second | shed | cells read a second | ack p99, ms: the median 10 s | the worst | oldest watermark | excepted |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 × 12 | f12b9072 | 60 | 1.77M | **1.3M** | 79,000 | seconds | shed | 2.8 s | 3 of 6 |
| 2 × 12 | 03c1d3bf | 160 | 2.00M | 0 | 89,000 | 101 | **589** | 4.4 s | 14 of 16 |
| 2 × 48 | 03c1d3bf | 60 | 2.00M | 0 | 88,000 | 240 | **621** | 5.8 s | all |
| 2 × 48 | 93602360 | 70 | 2.00M | 0 | 76,000 | 6,605 | **15,667** | 10 s | all |
| 2 × 48, four senders, 300,000 cells | 0c22baed | 40 | 2.00M | 0 | 62,000 | 8,000 | **18,227** | 5.9 s | all |
| The same | 0c22baed | 40 | 2.00M | 0 | 86,000 | 366 | **4,429** | 3.9 s | all |
| **The same with 4 shards**, grown from 2 × 3 | 0c22baed | 40 | 2.00M | 0 | 101,000 | 79 | 87 | 1.1 s | all |

A watermark's age is as the Go client got it, so it includes the wait of a read that was refused at first. In the second row the two intervals that are not excepted had acks of 122 and 166 ms, and no watermark a second old, but some wide reads failed.
That run's watch was not kept. The first row is a cold start that went wrong: the east's intake fell, and then grew by 7% a second, as under a strict throttle. The acks of seconds on 2 × 48 came from cold starts too, and lasted 10 to 40 s, with answers partial for up to 25.

The busiest node had 1,500 messages a second, where it had 12,500. Four shards are enough for this load and cheaper: 11 cores and 63,000 packets a second between nodes, against 15 and 106,000.

## Power cuts

On 2 × 12 at f12b9072, with half of the standard load and its reads, and the marks erased. **The recount of 187 million events was right**, and no log needed an operator.

| from the restart | every range served | every range priced | no longer partial |
|---|--:|--:|--:|
| The east, whose machines were cut one by one over 7 s, and then down for 12 | 5 s | 8 s | **Still 15 s behind at the next cut, after 63 s** |
| Both regions at once, down for 6 s | 6 s | 9 s | 15 s in the west, and 39 in the east |

The east's backlog gained nothing for half a minute, and then 0.7 s a second. After the second cut intake took 25 s to reach the load, and the senders shed 5 million events that they could not queue.

## A domain away for two minutes

Sixteen of the east's 48 machines were partitioned under the standard load with its reads (`--scenario kill-node`, as `kill-domain` needs a cluster of its own).

| commit | shed | longest gap in multipliers | partial windows | ack p99, ms: the loss | the replacement | the return | cells read a second |
|---|--:|--:|---|--:|--:|--:|--:|
| 03c1d3bf | 0 | 4.1 s; **18** by the Go client | **2 of 100 for a second**, 87 s in | **419** | **1,984** | **290** | 67,000 to 113,000 |
| 93602360 | 0 | 4.2 s; 3.1 by the Go client | None | **1,011** | **298** | **330** | 67,000 to 96,000 |

Gaps and partial windows are the watch's. In both runs the Go client also got some answers over 2 s old. Every interval is excepted, and both recounts, of 464 million events, were right.
The client's long gaps were small reads held behind wide ones, which was mended between the runs.

In the first run the worst spell came a minute after the loss, when the logs' dead voters were replaced. **A replacement inherited the dead leader's place in the plan**, so five logs changed leader again, three of them twice.
Log 0 went to the busiest node, which had 15 ranges, and events were refused for want of room for cells, with a fifth of that in use. The planner now keeps the successor first (`keepSuccessor`). In its model, 8 of 14 leaders moved before, and none does now. In the second run two still did, for reasons that were not traced, and no cell was refused.

## Events and reads together

Each step is a run of 40 s from an idle cluster, with four senders of eight cores, and `--cells 300000`. The figures are millions of events and thousands of cells a second.

| 2 × 48 at 0c22baed | offered 6 and 300 | the worst 10 s | offered 10 and 500 | the worst 10 s |
|---|--:|--:|--:|--:|
| 14 shards; two senders lost up to half of their time to their hosts | 6.0, 73 | 5.5 | 6.4, 68 | 5.5 |
| 14 shards, with those two replaced | 4.6, 79 | **3.2** | 5.3, 78 | 5.0 |
| 4 shards, grown from 2 × 3 | 4.1, 87 | **2.9** | 4.8, 100 | **3.2** |
| Trial: reads are held only to 20 ms of delay, and the twin's limit remembers | 5.7, 110 | 5.3 | 5.3, 113 | 4.7 |
| Trial: the twin's limit remembers, and allows 250 ms more; the client binds a wide read once | 6.0, 78 | 5.8 | **7.9**, 80 | 6.7 |

The first also took 4.0 and 82, of 4 and 200. In every step acks took seconds and some answers were partial, so **the most that was held is the standard load**. The mean levels off, but single intervals fall by half, and reads end below what the standard load gets.
The median machine was at most 60% busy. The trials went into [the next changes](../large-regions.md).

### What fills first

**1. Wide reads, at whichever node is weakest.** A read of 300 scattered cells calls nearly every node, so more machines don't divide that work. With 14 shards, 5 of the 96 were limiting reads at any moment of the standard load, and 15 at three times it.
No wide read begins while one node is in arrears, so little more than the single reads gets through. In 76 to 96% of those samples the node was holding reads to 4 ms of delay, as a surge. It learns its ordinary rate only while it has no limit, and these machines' delay is 2 to 5 ms in calm.
In the one trial without that rule, the standard reads were all answered, and 40% more in the overload.

**2. The twin's limit on intake** (`ingest/twinlimit.go`) was the binding one in both leaders' traces that were read. It takes the least lag that the twin has ever had for its baseline, and allows no growth from 450 ms above that.
One log stayed near 1.3 MB a second for a minute with events queued, and its own ranges 200 ms behind. The suspect is that a busy large region pulls less often, which adds a constant lag.
And a stall of the twin drops the ceiling to the long average, from 10 MB a second to 1.9, from where it needs 20 s to grow back.

**3. The Go client, once wide reads pile up.** Its timers ran 0.2 to 4 s late with over half of its cores idle. In one profile, 85% of the waiting for locks was on the context of the client's life, which every attempt at every part joins, and every send too.
Binding a wide read once did not cure it: parts that spill to HTTP then waited in the marshaller. A bound on the wide reads under way is the next thing to try. Meanwhile a program should not send and read through one client in an overload.

**4. Packets.** On 2 × 12, 14,000 messages and 1,000 calls a second took 34,000 packets between nodes. A mesh connection goes one way, so TCP's acknowledgement never rides on an answer. Sharing one should save a third of those. It was not tried.

## Growth

`GROW=1`, from 3 to 48 nodes in both regions at once, at a tenth of the standard load, which kept the founders half busy. Both had settled after 38 s, and the recount was right.
**The promise of 5 s was missed**: through the Go client a cell had no multiplier for 6.9 s, and acks took 3.3 s, in the first 10 s. The watch, over HTTP, saw a gap of 2.9 s.
The founders were then 70 to 90% busy with up to 1,800 messages and 400 calls a second, as [the simulator had warned](../outgrowing.md#the-growth). Adding nodes in several steps was not tried.

At the highest step the grown cluster took 74 and 89% of the events of the two founded at that size, and more reads.
