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

**So a surge on one-core machines waits 19 ms where it waited 2**, while every node reads without pause. Two cores halve that. The tree, the pace and the placement were not counted one by one.

## Wide reads

A refused part waited out its `Retry-After` of a second, by when the caller had given up on all forty parts.
It is now asked for again after 50 ms and a backoff. While a node owes four such parts, no new wide read that needs it begins, in the Go client or at a gateway. The Go client's `Multipliers` gives the other nodes' prices, and fails only that node's cells.

- One owed part would be too few to close the gate: forty nodes that each refuse 5% would by estimate let 30 reads a second through.
- Asking the standby was not built for the Go client. A part's cells have many standbys, so one refused call would become several.
