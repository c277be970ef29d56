# The fan-out from shards to ranges

## The problem

Every node with ranges pulls from every shard. A log's follower answers half of those nodes however many shards there are, and all of them when the other follower is down.
A one-core node has room for about 1,000 messages a second. Simulated at 1,000 nodes, with pulls 400 ms apart, the busiest handled 1,280, and 2,023 with 2% of its region down.

## The options

With R nodes that read, S shards and a round of pulls every T seconds. The numbers are worked out for R = 280 and S = 64, not measured, and count pulls and answers only.

| | the busiest node | T for 500 a second | what else it takes |
|---|---|---|---|
| **Pace the pulls** | R / T | 0.56 s | Nothing new. The watermark ages with the region |
| Every reader also keeps a copy of one shard, and serves it | 4S / T | 0.51 s, and a hop | A log in memory, and a way back from a copy that is dead or behind |
| Such copies on nodes with no other work | 2S / T | 0.26 s, and a hop | That, a role in the plan, and 5 × 64 nodes |
| A relay pulls for 32 readers, and answers each once for all shards | (2S + 64) / T | 0.38 s, twice | That way back too. At 20M events a second each relay packs 4.6M again, which one core can't |
| Fold reports into pulls | saves 28 a second, at the leader | | A follower would have to pass them on, and it is the busier of the two |
| Push, so that there are no pulls | R / 2T | 0.28 s | State for each reader in the log ([watermarks](watermarks.md)) |

A reader's own 2S messages a round are a floor under all but the relay, so at this size copies buy little. The gate is a watermark under 2 s, and pacing meets it. Only pacing was built.

## What we do

- **The pace comes from a budget** of 700 messages a second for a node that both serves and reads (`feed/pace.go`). With the advised shards it is 100 ms up to 25 nodes a region, 200 ms at 50, and 600 ms at 480.
  All pulls together are then bounded by the number of shards, and not by the nodes.
- **A dead follower's readers are split** between the other follower and the leader, unless the follower has room for them all.
- **A leader's ranges read from a follower**, from 8 nodes up. Unpacking its own log was 17% of a leader's profile.
- **The limits follow the size.** An answer ended after 131,072 events *of the log*, whoever they were for, so a busy shard multiplied the pulls; now only the reader's count.
  The cache of unpacked entries held half a second of a busy shard, less than one round; it now grows with the region.
- A node that has stopped lagging says so within 200 ms at any size, as intake may be waiting for it. That had been 2 s at 500 nodes.

## Measured

`TestScale`, [simulated](simulation.md), with hardly any events. Messages a second at the busiest node, over the whole act and, after the slash, in its worst 2 s; then the oldest watermark of any range.

| nodes a region, shards, ranges | steady | 2% dead | a tenth added | a tenth removed |
|---|---|---|---|---|
| 470, 32, 1,024, before | 1,047 | 1,396 | 1,182 | 1,168 |
| 470, 32, 1,024 | 608 / 622; 1.05 s | 838 / 972; 1.57 s | 691 / 710; 1.07 s | 693 / 813; 1.69 s |
| **479, 64, 512** | 566 / 571; 0.96 s | 643 / 772; 1.14 s | 579 / 597; 1.28 s | 692 / 829; 1.67 s |
| 50, 20, 128 | 780 / 790; 0.54 s | 779 / 782; 0.55 s | 781 / 793; 0.77 s | 780 / 789; 0.54 s |
| 10, 4, 128 | 442 / 509; 0.40 s | 439 / 445; 0.37 s | 454 / 484; 0.37 s | 425 / 442; 0.41 s |

The first budget forgot that one node may follow two logs. Sixty real processes with 20 shards showed it, at 1,100 to 1,270 messages a second.

What a death costs depends on whom it hits: in another run of the bold row the watermark reached 1.50 s.
More shards help twice: they take nodes away from reading, and each leader has fewer leases to renew.

## What limits a shard

On separate one-core machines a shard gave out between 750,000 and a million events a second, with its busiest node at 0.4 of a core. We suspected the link's window, the throttle and the size of entries.
It is none of them. **One shard held 3M a second** on three nodes a region, each pinned to one faster core and holding ranges too, with 80 ms between them. It gave out only as the cores filled.
So what is left is the machine: its speed, and the tunnel that shares its core. That was not measured apart. The remedy either way is shards in proportion to nodes ([sizing](../docs/guides/sizing.md)).

With roles apart, at 700,000 events a second, the three log nodes used 0.37 of a core together and the five range nodes 0.45. The planner had guessed half as much for logs, and now counts them as [more still](placement.md#rating-the-machines).

**One thread on one core was slow to answer.** Go runs a goroutine that computes for 10 ms before the next has a turn, and a commit is a chain of many. A busy node on one core now runs up to four threads, and the kernel puts those that wake first.
One shard, pinned as above but with no delay between the regions; two runs each, in turn:

| events a second | ack p99, one thread | four | busiest node's core, one thread | four |
|---|---|---|---|---|
| 2M | 226, 182 ms | 74, 76 ms | 0.53, 0.55 | 0.56, 0.58 |
| 3M | 190, 307 ms | 170, 151 ms | 0.76, 0.76 | 0.80, 0.87 |
| 3.5M | shed, 397 ms | 1,754, 166 ms | 0.85, 0.82 | 0.92, 0.97 |

It costs about 8% more CPU, and `GOMAXPROCS=1` turns it off. A larger node now has [three spare threads too](backlog.md#the-drains-two-ends).

## A busy region

**Moves filled every follower.** A range that has just been loaded replays up to 15 s of every log. Those entries have left the cache, so each follower unpacked and sorted all their events, once for each node that was taking ranges in.
On 100 machines at 12M events a second, 45 moves took the mean machine from 53% busy to 82%, and the watermark to 5 s.

A follower now *sifts* an old entry for a pull of few ranges: it reads the column of cells, and the rest only for events that are wanted. That takes 6.2 ns an event against 16.9 (`BenchmarkReplay`).
With that and the slower moves below, 34 moves at 9M a second took the mean from 38% to 49%, and the status showed no lag over 0.7 s.

**A message costs about 0.13 ms** of these machines, tunnel included: of two idle regions, one pulling every 100 ms and one every 200, the first was 4.5 points busier. So from 8 nodes up, the planner calls a region *thrifty*
from when its median machine is 40% busy until that is under 25%. Then:

| | usually | thrifty |
|---|---|---|
| Pulls at 50 nodes | every 100 or 200 ms | 400 ms |
| A pull also goes to the next replica after | 250 ms | 400 ms |
| A moving range catches up at | 10 times the log's speed | 3 times |
| A node takes in at once | 16 ranges | 4 |

The last two rows [have since gone](moves.md). The busiest node went from 1,091 messages a second at 14M events to 522. It costs about 0.2 s of freshness, which is why it isn't the rule: the same machines at 2M a second had a fresh p99 of 0.46 s, and 0.64 s when thrifty.
There they were about 30% busy, so a region that a rescale had made thrifty stayed so.

Combining a hot cell's events before the fan-out [came later](hot-cell.md), with the advice of fewer shards. On these 100 machines its range was not what gave out, once it had a node with no log.

## Limits

- The pace passes 1.5 s at about 900 readers, and the gate with it. Beyond that it has to be relays, or fewer and larger nodes for the ranges.
- A node that gathers a watch holds a stream from every range node of both regions, about 560 at 1,000 nodes, each with a message a second or more. Any node used to, which is squared if
  subscribers are spread over all. Above 32 nodes a region only the coordinators gather, and the others pass their streams through. Every subscriber's bytes then leave one of those.
  On 100 machines, four streams and a reader of the status took the planner's machine from about half busy to full. So the planner no longer gathers, and a publisher with no news says so less often in a large region: every 15 s at 479 nodes.
