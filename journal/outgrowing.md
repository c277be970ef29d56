# Growing a cluster that was founded small

## The problem

`--shards` and `--ranges` were fixed for life (logs [can now be added](adding-logs.md)), and the sizing guide wants 20 shards at 100 one-core nodes, where the default is 4.
The aim was that a cluster founded with the defaults grows to 100 nodes a region under load, and then holds 80% of what one founded at that size does, with three nodes no slower for it.

**It grows. For events alone it will not hold 80%: the estimate is a quarter.** With the standard reads that is unknown, and needs [separate machines](#the-run-on-separate-machines).

## What limits it

**Not the ranges.** At 100 nodes, 128 ranges are 256 replicas for the 83 nodes that have no log and don't coordinate.

**Not the messages.** The busiest node of the grown cluster has 680 a second, against 351 in one founded at that size ([below](#messages-by-kind)).

**The four leaders.** Here is the CPU for each further event, from 0.2M to 1.2M a second in both regions together, on 2 × 8 processes with one shard. It is one run, on a busy machine.

| | ns an event | |
|---|--:|---|
| The leader | 146 | Its profile is flat: system calls 17%, the budgets' estimates 12%, garbage 12%, marshalling 9%, checking blocks 7% |
| A follower | 89 to 138 | Feeding the ranges is 43% |
| All of a region's ranges | about 310 | They divide among the nodes |

| at 100 nodes, if every core could be filled | leaders allow | ranges allow | share |
|---|--:|--:|--:|
| 20 shards, and 35 nodes for ranges | 120M a second | 105M | 100% |
| 16 | 96M | 140M | 91% |
| 8 | 48M | 215M | 46% |
| **4** | 24M | 250M | **23%** |

Real one-core machines reach half of that or less: [one shard held 3M a second](runs/scaling.md#rising-load), so four should hold about 12M.
Reads favour the cluster with fewer logs, which has over twice the nodes to answer them. But about 20 nodes then probe each log's voters, so rounds of confirmation are further apart.

## The options

| | why not |
|---|---|
| **16 shards by default** | On 2 × 3 nodes at scale 0.05, 4, 8 and 16 shards took 1.00, 1.18 and 1.40 cores, and the busiest node 965, 1,390 and 2,250 messages a second (one run each, with no real disk). Every user would pay that, and the full load needs only one shard |
| More followers for each log | The leader fills first, and would have more to send |
| A cheaper leader | It would have to be 3.5 times cheaper, and no part of it is over a fifth |
| Found many logs, and use four until the region grows | An event's log follows from its identity, which the user chooses. Using more logs later is the switch of the next row, and idle logs still commit |
| Add shards while the cluster runs | The right answer, and [since built](adding-logs.md), though not as sketched below |

So the default stays 4, and the guide says when to found with 16. If a shard becomes nearly free, the default is one line: `migrate.EarlierDefaults` already keeps earlier clusters on theirs.

### What adding shards would take

Every copy of an event must meet the same dedupe table, in both regions, and a resend may come an hour later or from across a cut.

- **Moving only new pages is unsafe.** A page that is old in the east can be new to a west that has yet to merge it. The two copies then lie in different shards, and count twice.
- **Routing by the event's time is safe for resends**: an event from a time T on goes by the new count. Both regions must have agreed on T. A cut in the middle of that leaves one unsure, and it must refuse events from T until it hears.
- For `--max-age` after T, an identity that is reused with another time would meet the other table, so the new shard has to ask the old one.
  Lists of batches and reserved pages, on which the Kafka source and `send` rely, must join both.
- New logs must pair outside `init`, and checkpoints, marks, gaps and the watermark need a longer vector. Leases can stay in the first logs.

That touches the rules against counting twice and against rival histories, so it needs a model first.

## The growth

`TestAClusterOutgrowsItsFounding`, simulated: all the new nodes join both regions at once, under 200 small sends a second. Every recount was right. The simulator has no CPU to run short of.

| nodes a region, shards | settled in | oldest watermark | longest without a publisher | the busiest node's messages a second, in the worst 2 s |
|---|--:|--:|--:|--:|
| 3 → 16, 4 | 19 s | 0.46 s | 0.15 s | 1,500 |
| 3 → 100, 4 | 23 s | 0.90 s | 0.15 s | 2,150 |
| 3 → 100, 16 | 23 s | 1.06 s | 0.23 s | 5,970 |

Those peaks are more than a one-core machine has room for, so such founders may need the nodes added in several steps.

With real processes, `GROW=1 scripts/fleet` took both regions from 3 to 13 nodes in 16 s, at 40,000 events a second with their reads. All 26 shared four busy cores with the senders.
The longest pause was 0.99 s and the oldest watermark 1.3 s, and the recount was right.

## Messages by kind

`TestNoKindOfMessageGrowsWithTheCluster`: the most that any node sends and receives in a second, over 15 s, with hardly any reads.

| nodes a region, shards | 12, 4 | 24, 6 | 48, 14 | 100, 20 | 500, 64 | 100, grown with 4 |
|---|--:|--:|--:|--:|--:|--:|
| Pulls and answers | 200 | 338 | 764 | 130 | 272 | 254 |
| Raft | 141 | 129 | 82 | 71 | 100 | 153 |
| Shipments and receipts | 71 | 58 | 43 | 41 | 33 | 74 |
| Leases | 65 | 34 | 59 | 34 | 24 | 164 |
| Word of the caps: probes and answers | 250 | 387 | 664 | 229 | 718 | 423 |
| Progress, to leaders | 13 | 16 | 44 | 12 | 24 | 24 |
| Digests | 8 | 5 | 9 | 4 | 5 | 18 |
| Checkpoints' copies | 8 | 3 | 4 | 3 | 3 | under 1 |
| **All** | 523 | 708 | 1,330 | 351 | 919 | 680 |

Pulls and probes rise until their pace is slowed, and are at their worst near 48 idle nodes. **Word of the caps is bounded, but not flat**: it nearly triples from 12 nodes to 500.
Before it went by relays, it was 1,380 a second at 48 nodes. A first version of the test compared two sizes, which the steps of the pace defeat. Now each kind has one budget for every size.

Four terms don't pass through the simulator's network, so these are from the code:

| | at the busiest node |
|---|---|
| Reports and plans | One call carries both, at most 333 a second; [354 were counted](control-plane.md#measured) with 500 coordinators |
| Status | One call to the planner for each request. Its bytes grow with the nodes and ranges |
| Sends from Go clients | 20 to 40 calls a second from each client at each leader, whatever the nodes |
| Sends that another node passes on | The same from each node that has senders. **So this grows with the nodes** until each request for that shard is a call of its own |

## The run on separate machines

It has [been made with 48 nodes](runs/separate-machines-again.md#growth), and not with 100.

The question: with the standard reads, does a cluster that grew from the defaults hold 80% of what one founded at 100 nodes does? One machine has neither the cores nor the cost of a packet.

    export GROW=1 SERVERS=100 SENDERS=8 ...
    scripts/fleet serve                                  # each server; three a region start
    scripts/fleet init && scripts/fleet ready
    scripts/fleet load grow --scale 0.1 --fill 10s --duration 180s --seed 1 --start-at $T    # each sender
    scripts/fleet grow                                   # each server, 20 s after $T
    scripts/fleet grown
    GROW=0 scripts/fleet load s$S --scale $S --cells 300000 --fill 5s --duration 30s --seed 1$S --start-at $T2   # for S = 1, 2, 4, 6, 8

`--steps` would raise only the events. Then run the last line on a new cluster with `GROW=0` and `serve --shards 20`.
