# Price reads on many machines

## The problem

[On 2 × 48 one-core machines](runs/separate-machines.md), the three voters of log 0 had 9,000 to 14,000 messages a second, where such a machine can handle about 3,000. Every surge asks them about the caps.
Late answers brought more questions, a node's leases lay in many logs, and a wide read failed if one of its forty nodes refused.

## Who is asked about the caps

No clock may be trusted, so a read's round trip must meet a node that the cap's acknowledgement waited for. Either the read goes to log 0, or the cap goes to the readers.

| | | |
|---|---|---|
| 1 | Space the rounds by what log 0 can answer | By arithmetic, 53 ms apart at 48 nodes and 210 at 500 |
| 2 | Every lease log carries the caps, and a cap's ack waits for all | No message and no wait for a read. But any log without a majority stops every ack, and a dead log can't be told from a paused one |
| 3 | As 2, but a read asks two logs, and an ack waits for one of each pair | Twice the probes, and two dead logs still stop an ack |
| 4 | **A tree of relays** | Chosen. It gives up neither safety nor a cap's availability. It costs a read time |

Only 4 was built. If the wait ever matters more than a cap during a log's outage, 2 is the one to build.

A holder marks the probe that it sends to its lease log's first follower anyway. That node treats the question as a read of its own. Four such nodes share a hub, four hubs a higher one, and four nodes read log 0.
The tree is a function of the plan, and safety doesn't depend on it. A node that has a lease in log 0 asks it directly, so a small region has no relays.

The first design had every node go up the tree whenever the caps were late. On paper that doesn't recover: after an election of log 0 the whole region is at the top, whose pace then keeps everyone late.
So a node passes over a relay only if that is silent. If it is alive and has no answer, the node asks the leader, seldom until that works.

The publishers' own poll of log 0's leader, once in each round of the feed, now goes the same way. Its relay through followers is deleted.

## Rounds and hedges

A node adds up the messages of its own round and of one from each node that probes it, and asks them all for the gap at which that makes 1,500 a second for each core.
A hedge waits for the round trip's mean and four deviations, and a node earns one in ten rounds. Every replica is asked at most once in 50 or 100 ms.

## Leases in few logs

The planner gives a range to a node that votes in its lease log, or has other ranges of it, if one has room. It moves nothing for that alone. Logs for each publisher in the planner's model, mean and most:

| nodes, logs, ranges | before | after | grown by half: before | after |
|---|--:|--:|--:|--:|
| 12, 4, 128 | 2.3, 3 | 1.0, 1 | 4.0, 4 | 2.7, 3 |
| 48, 14, 128 | 3.4, 7 | 1.7, 5 | 3.7, 5 | 2.1, 4 |
| 48, 14, 512 | 7.2, 11 | 1.6, 5 | 9.7, 13 | 2.8, 5 |
| 500, 64, 512 | 2.8, 4 | 1.2, 3 | 1.2, 2 | 1.1, 2 |

**A grown region misses one or two**, since logs move and their ranges stay. Filling a new node from one log at a time took the first three from 3.2, 2.4 and 3.4.

## What that gained

`TestScale` has every holder of the east confirm a surge of each of its ranges every 5 ms. The simulator's nodes have no limit of CPU, so the old code is never late there, and its hedges don't show.

| 2 × 48, 14 logs | the busiest node's messages a second: no reads | with them | a confirmation: median and p99, ms |
|---|--:|--:|--:|
| Before | 2,088 | 19,601 | 1.9, 2.1 |
| 1,000 messages a core | 1,213 | 1,645 | 29, 70 |
| **1,500** | 1,313 | 2,164 | 19, 43 |
| The same on 2 × 500, with 64 logs and 512 ranges | 908 | 1,849 | 31, 49 |

**So a surge on one-core machines waits 19 ms where it waited 2**, while every node reads without pause. Two cores halve that. The tree, the pace and the placement were not counted one by one.

## Wide reads

A refused part waited out its `Retry-After` of a second, by when the caller had given up on all forty parts.
It is now asked for again after 50 ms and a backoff. While a node owes four such parts, no new wide read that needs it begins, in the Go client or at a gateway. The Go client's `Multipliers` gives the other nodes' prices, and fails only that node's cells.

- One owed part would be too few to close the gate: forty nodes that each refuse 5% would by estimate let 30 reads a second through.
- Asking the standby was not built for the Go client. A part's cells have many standbys, so one refused call would become several.

## Mirrors of quiet ranges

Each node with a mirror called every holder four times a second. Now only a log's replicas do, for that log's ranges, and other nodes get the reports with their tails' answers.
That ages a quiet mirror's watermark by one more pause of its tail: 100 ms up to 10 logs, and 640 at 64, where it may then reach 2 s. No large region was run with mirrors.

## Handing a lease over

The release waited for an entry, a follower learned of that commit only with the next entry, and the successor pulled it a round later. A moving price then waited for the last step's date, or for the successor's first.

- The holder lets go 90 ms into a tick, when its last step is in force and has reached the standby.
- The leader commits the release at once.
- The grant names the last step's commit time, and the successor needs to have read only that far.

In the simulator, with a price that moves at every tick and syncs of 1 ms, ten handovers left it without a holder for 152 to 454 ms before, and 6 to 8 after. The three were not timed apart.
A client also waits for the successor's first confirmation and one lap of a search. Having the old holder answer until its release is stored would close the rest, but two leases would then overlap, and only the quorum read would part them.

## CPU

Three changes were timed together: a range's cells are read under one hold of its lock and one reading of the clocks; `express` encodes and decodes answers with code from vtprotobuf; and the Go client gives a shared read 25 ms before it sets up its failover.
By the profile before them, the publisher had 13% of a map's CPU, protobuf 6% of the nodes' under the standard reads, and decoding 13% of the client's.

Six nodes had two cores of a very busy machine, and the client one. The builds ran in turn, twice.

| | before | after |
|---|---|---|
| µs for each price of a map over HTTP, at 300 maps of 300 adjacent cells a second | 6.7, 6.2 | 5.2, 5.7 |
| µs for a surge from the Go client, at 24,000 a second | The client never finished | 9.4, 10.8 |
| `bench --scale 0.02 --reads 12`: the nodes' cores | 1.41, 1.34 | 1.34, 1.48 |
| The client's | 0.69, 0.65 | 0.49, 0.55 |
| A single read's p99, ms | 2,061, 1,408 | 37, 118 |

So the nodes' gain under the standard reads is within the noise. Those tails are of cores that were nearly full.

Redis 7.0 took 18 µs for a GET at 25,000 a second, and 2.6 for each key of an MGET of 300, on the same cores a few minutes later.

With four cores for the nodes and three for the client, once each:

| `bench` | the nodes' cores | the client's | cells a second | a single read's p99, ms |
|---|--:|--:|--:|--:|
| `--scale 0.02 --reads 0` | 0.55 | | | |
| `--reads 50`, before | 1.71 | 2.7 | 49,000 | Reads failed |
| `--reads 50`, after | 1.83 | 1.3 | 100,000 | 58; the client began them up to 24 late |
| `--scenario rush --scale 0.3` | 1.30 | 2.8 | 7,000 | Reads failed |

**So the full reads add 1.3 cores, and the rush fails.** There the client collapsed, as it did at scale 0.05 on one core. The rush began before its new cluster took events, so reads had piled up from the start.
A read that has missed its head start has a `route.Search`, which wakes for a lap every 10 to 100 ms: 41% of the client in the smaller run. In the larger, 38% was the collector's `adjustsudogs`, probably for goroutines that wait on one mutex.
The next thing to try is to fail over a shared call as a whole, and no read by itself. A mirror's cost was not measured again.

## The tail of a single read

Beside `bench --scale 0.04` on the same two cores, `/healthz` had a p99 of 16 ms, a cell's windows 29, and a surge 67, with medians of 0.5, 0.6 and 3.1.
In a calmer run, whose p99 was 22 ms, taking the prices had a p99 of 0.3 ms and confirming them 14.6, with a median of 0.9. None of 12,764 confirmations asked about a step, and no price was refused after one.
So the tail is the wait for a core, which a price meets three times, and the client's beat of 5 ms. It is not locks, leases or steps.

Hedging a probe after 2 ms gave p99s of 30 and 132 ms beside 37 and 118. It stays at 10.
