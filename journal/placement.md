# Placement

## The problem

One function has to place 3 nodes and 500, keep a hot range nearly alone, and leave steady traffic alone, though every rate that it
sees is noisy. It may die between any two steps, and so may any node that it is moving something to or from.

## What we do

**Moves are written in the plan.** A range in motion has a *goal*: its publisher, standby and keeper to be. The goal's nodes are added
to the lists; when all are ready the publisher is put first; when the lease has followed, the rest are dropped. Nothing is dropped
before that, so a new goal can replace a stuck one at any time, and a new planner needs no memory. A log moves its own replicas; the plan names them.

**One balancer, six duties.** Log replicas, log leaders, bulky ranges, the other range replicas, keepers and publishers are levelled in that order, per core.
Each duty depends only on those before it, so they can't chase each other. A node that already has the data is preferred to a copy.

**No rule for roles.** We first meant to switch to dedicated log nodes at some size. Counting a log replica and a coordinator as load
gives the same result with no threshold to flap around: among 3 nodes all do everything, and among 100 the 12 log nodes get no ranges, and the 5 coordinators
one at most. All logs together count as half of all range replicas up to 8 nodes, which is a guess, and as 2.5 times them
from 16, which is close to [what was measured](#rating-the-machines).

## What keeps it still

Three things damp the balancer. We took each away in turn, in the test's model: Zipf load over 128 ranges, each report off by up to 20%,
one minute to settle, and then ten minutes counted. Each cell is plans made / copies begun.

| | 3 nodes | 8 nodes | 40 nodes |
|---|---|---|---|
| **All three** | **0 / 0** | **0 / 0** | **0 / 0** |
| Rates not averaged over 10 s | 0 / 0 | 0 / 0 | 3,000 / 13,721 |
| No least gap (30% of the mean to start, 10% to go on) | 3 / 0 | 6 / 2 | 2 / 1 |
| No need for a move to gain half its weight | 0 / 0 | 0 / 0 | 0 / 0 |
| Neither of the last two | 486 / 0 | 680 / 322 | 641 / 297 |
| None | 2,999 / 0 | 3,000 / 20,404 | 3,000 / 34,035 |

Averaging matters most when a node has few ranges. The other two overlap, and the margin shows no gain of its own here. We kept it because it
is also what stops a hot range from being moved for a small gain: its neighbours leave instead.

## Measured

In the model, copying a range and catching it up take up to a second each.

| | settles in | copies |
|---|---|---|
| 3 → 4 nodes, 128 ranges | 8.4 s | 90; the new node's share is 96 |
| 3 → 100 nodes, 128 ranges | 10 s | 402, for 384 places |
| 3 → 500 nodes, 1,024 ranges, 32 shards | 150 s | 3,334, for 3,072 places |

A round at 500 nodes, 64 shards and 1,024 ranges takes 6 ms. The last row is slow because every copy starts from one of three nodes,
and each step waits for a report. Starting with `--expect 500` needs no moves.

On real processes, on a busy shared machine:

| | |
|---|---|
| 3 → 4 nodes at 40,000 events/s, windows filled for a minute | 13.5 s |
| Removing the first node again, which was also the planner | 12.1 s |
| 3 → 100 nodes, idle | 32 s |
| A dead node of four, with `--replace-after 10s`, until it has no duties | 21 s |
| `bench --scenario concert --scale 0.02 --fill 1m` | longest pause 0.61 s, none wrong |

Up to ten seconds of an add or a removal is not copying. A new replica takes the lease only once it has priced for that long, so that prices don't jump.
These are from before moves [gave way to live traffic](giving-way.md), which has times for larger ranges. Since then 3 → 100 nodes took 32 s again, under a light load and on 4 cores, and left 83 nodes with up to 4 ranges each:
`go test ./test -run Grows -grow-to 100`. A node takes in 16 ranges or 256 MB at once, whichever is less.

## What the model found

The model obeys the plan blindly, and fails if a plan drops a copy, a replica, a lease holder or a voter too soon. Each of three
checks taken out of the planner (has a checkpoint, is serving, has let go of the lease) makes it fail.

Under random deaths it found that the planner would finish a move on a report up to 2.5 s old, from a node that had since died, and drop a
live replica for it. A report now vouches for a copy only until the next is overdue. That narrows the gap and can't close it, since a node
can die just after any report. The model allows for exactly that much, and it is why nodes check for themselves before they delete a checkpoint.

## Tests that were loosened, and a second look at them

| the change | was the old test wrong? | now |
|---|---|---|
| The model excuses a death until a report is overdue | Yes: no planner can know sooner. But "overdue" was 1.5 s, seven reports during a move, and the model then passed with the planner's check taken out | 0.7 s in both. The model fails at 1.5 s, and a test of its own holds the rule |
| The model ignores an unlisted replica on a revived node | Yes: it was dropped while the node was dead, so no plan drops it now. Its checkpoint still counts | Kept |
| Replica counts may differ by 22, not 12 | Yes: a third log and a coordinator are worth 17 replicas. But 22 would also pass a real imbalance between like nodes | Duties, with those counted in, may differ by 9 |
| Ranges beside the hot one take 300 events/s, not 500 | No. At 500 the hot range kept four neighbours, as its averaged rate crept up within the 30% gap | Both rates. A hot range's node sheds down to the 10% gap |

Six real nodes a region in three failure domains (`--domain`), under 100,000 events/s: every range and every log had its copies in all three, and nodes with 32 to 49 ranges took 29,000 to 37,000 events/s each.

## Machines that only look alike

On 100 one-core virtual machines, the first run missed the watermark's 2 s at 4M events a second, which 20 machines had nearly held. The median machine was 38% busy, and two were at 86 and 91%.
Those two lost a fifth of their time to other tenants, and one used three times the usual CPU when idle. Each had two logs and led one. The plan counted cores, and one slow log ages every watermark.

A node now reports how busy its whole machine is, since the kernel and the neighbours matter as much as the process. At first, one far busier than the median was *strained*: it counted as half its cores and led no log.
Nodes that share a machine report the same figure, so a local cluster marks nobody.

| 100 machines, one run each | shards | held with the watermark under 2 s | |
|---|---|---|---|
| Cores alone (1e146db) | 20 | none of the steps, from 4M/s | took 12.7M/s of 14 offered |
| Strained from 75% and 1.3 times the median, counting 0.3 (179b49d) | 20 | 7M/s | |
| From 65% and 1.4 times, counting 0.5, never during a move (fae987a) | 15 | 14M/s | twice |

The second row fed itself. It began to move work when the node was already full, the copies made other nodes busy, and those were marked in turn. Within 20 s the limit of a fifth of the region was used up, and a node that was slow later could not be marked.

The last row changed two things, and **their shares of the gain were not measured apart**. We had advised a shard for every two or three nodes, which gives some nodes two logs, and those were most of the busiest machines.
Fitting the machines' load gave a log replica the cost of about 20 ranges, where the planner assumed 4. So on one-core nodes the advice is now one log each.

We thought of timing a fixed piece of work on each node instead, which would need no load to show a slow machine. It was not built: these machines were slow mostly in the kernel and by neighbours, and which ones were slow changed from run to run.

## Rating the machines

At 15.5M a second the busiest machine was 98% busy and the median 54%. The five coordinators, which have no log, were at 16 to 38%, while the hottest range sat beside a log's leader. The planner had relieved all the nodes that it might.

- **Weights.** Fitted to the machines' load at 18M a second, all logs cost about twice as much as all range replicas, and a coordinator next to nothing unless it plans or gathers (`planner/duties.go`).
- **A rating instead of a mark** (`planner/speed.go`). Every 8 s a machine's speed is the work that the plan gives it, over how busy it was, against the median's. A node that is well over the median and 55% busy has its cores counted at that speed.
  There is no limit to how many, since the figure is relative. Time in which a node was part of a move is left out.
- **A slow node sheds what is cheap to move.** The lead goes by the same balancer as everything else. A follower under 0.7 of the other's speed feeds no ranges, so nobody waits for it. Its ranges leave.
- **Bulky ranges go first**, as if there were no others. The hottest then lands on a node with no log.
- **A leader is left slack** of a quarter of a replica's cost.

These are all the runs, in order, over an hour on one set of 100 machines ([reports](runs/results/scaling/trials)). "Held" is the last step before the watermark or acks passed 2 s.

| | | logs : ranges | leader : follower | held | then failed at |
|---|---|---|---|---|---|
| 1 | Ratings from 0.5 to 1.5, made only while nothing moves | 2 | 1 | none | 12M/s, during moves; later steps of 15M and 17M passed |
| 2 | Up to 1.25; [moves made cheap](fan-out.md#a-busy-region); slow followers spared | 3 | 1.15 | 13M/s | 16M |
| 3 | Ratings during others' moves; only their own tier moves bulky ranges | 2.5 | 1.15 | not recounted | 22M, going by the status |
| 4 | No rating over 1, a wider margin, and slack | 2.5 | 1.35 | 20M/s | 22M |
| 5 | The same, as committed (c92d382) | 2.5 | 1.35 | 18M/s | 20M |
| 6 | No slack (5986434) | 2 | 1.1 | 18M/s | 19M |
| 7 | In between | 2.25 | 1.3 | 19M/s | 20M |
| 8 | In between (70f9e1a's planner) | 2 | 1.3 | 14M/s | 18M |
| **9, 10** | **As in 5** (0e13c38) | **2.5** | **1.35** | **16M/s, 17M/s** | 18M |

**Rows 4 to 10 differ by no more than one planner's own runs do**, so they don't show which weights are best. We kept the slack because a short leader has no stand-in, and its backlog outlasts the shortage.
The changes' shares of the gain were not measured apart.

What went wrong on the way:

- **Credit for fast machines.** Few stayed fast. In row 3 nodes rated 1.25 were soon among the busiest, and moves never stopped.
- **Two tiers that disagreed.** In row 2 one region moved ranges for the whole run, which also kept it from rating the machine that was full. We infer that a bulky range went to and fro; it stopped once only one tier could move it.
- **Acting on one span.** In the model, with speeds that wander by a tenth, that made about 100 copies a minute for ever. Averaging four spans, and leaving keepers and publishers out of it, brought that under 10.

Left: a log seldom leaves a slow machine, since that takes a node with no log that is not a coordinator. The two slowest were 90% busy with nothing but a vote.
