# Throttles and wide reads in a large region

## The problem

[On 2 × 48 one-core machines](runs/separate-machines-again.md#what-fills-first), reads never got much past 100,000 cells a second, and a step from nothing to the standard load made acks take seconds for up to 40 s, with the median machine half idle.
The throttles had been tuned on three nodes, where any lag is the region's. Among dozens, one machine is always late.

[The runs](runs/separate-machines-third.md) each had other machines, which differ more than most changes do. So few of the changes were measured alone there.

## Wide reads

A read of 300 scattered cells calls every node that has ranges. The Go client now gathers such reads' parts for 25 ms, so a node gets about 40 of those calls a second from a client however much it reads. Parts of over 64 cells, as on three nodes, still go alone.
At most 2,048 parts are under way, and other reads wait before they begin.

At five times the standard load, the client's timers had been up to 4 s late, and were now at most 0.1 s. Reads went from 100,000 cells a second to 466,000, in a build that also dropped the old 4 ms target for surging reads. Dropping that alone had given 113,000.
With [the read limit](read-limit.md) that replaced it, and more events, runs had 176,000 to 404,000. **One node that sheds still holds up every wide read**, and that is what now limits them.

## The throttles

Leaders logged their throttles twice a second. Each row is something that those traces showed.

| seen | cause | change |
|---|---|---|
| Intake grew by 7% a second, with no lag anywhere | The twin's lag was reckoned from its least ever, which an idle log makes zero, and included the wait for a receipt. A calm 300 ms so left a gain of 1.1 | The lag counts the wait for an entry, and not that for a receipt. 350 ms are free, where 250 were. The gain climbs while there is no lag |
| The ceiling fell to a tenth for seconds, and needed 20 s to return | The twin reported its worst range | It reports the lag that a quarter of its ranges have. The limit remembers what the twin has matched |
| One range 1.2 s behind cut a log to 4% | The floor was the ordinary rate, which after a step is that of an idle log | While few ranges lag, the floor is 85% of the recent load |
| The gain sat near 1.0 on 12 nodes | Some range was 200 to 350 ms behind for much of the time | From five nodes on, the worst range may lag by 250 ms, or by two more rounds of pulls |
| After a change of leader, the twin's events were merged at half their rate, and fell 11 s behind | The new leader took the twin's ordinary rate for nearly zero | It starts from both rates in the log |
| In the model, a step took 12 s to reach 16 MB a second | Beside other clients a log starts at 64 KB a second, which suits six nodes on two cores | Each node beyond three adds to that, up to 1 MB |

On 2 × 12, with all but the fourth and fifth, acks took seconds for a whole minute. With those and without the 4 ms target, for 20 s and for none. On 2 × 48, three steps of three were taken with acks under 100 ms.

Tried and dropped: a floor of 50 ms under the least lag. It made `TestAFloodInTheTwinLeavesRoomForOurOwnSenders` refuse events.

## Growth from three nodes

The founders were 60 to 95% busy before any node was added. Within 2 s of the joins they were full.

| from 3 to 48 | the longest without a multiplier |
|---|--:|
| Two logs move at a time, before any range; pulls are paced by the logs that founders still hold | 8.4 s |
| Reports at 100 a second in place of 240; every move at once | 11.9 s |
| The same machines, with all logs and 16 ranges at once | 6.7 s |
| **The window is what the founders have to spare, and they are judged against each other** | 0.9 s |

Beside 45 idle nodes, every founder had looked slow. Probation then pushed its logs, its leases and the planner onto the other two.

**That is not enough.** From 3 to 100, one newcomer joined the west a round ahead of the others, and 95 moves began towards it. The pause was 12.9 s.
With a wait of 2 s after each join it was 4.9 s, with acks of 8.4 s, on founders that were over 90% busy. The planner now has that wait (`joinGrace`). Without it, 57 moves begin at once in the planner's model, and with it one.

## A third that returns

A third of a region that is cut off for over `--replace-after` founds its own etcd, since the rest may be dead. On its return it displaced the majority's planner, and sound publishers' standbys were woken. The code allowed that in two ways:

| cause | change |
|---|---|
| Generations ranked by the plan that they were founded with, and the third's was founded later | A minority's generation ranks below every majority's, and below an earlier minority's |
| A planner adopts any later plan that a node reports, and the third's had the other two thirds down | A plan with most members down is adopted only by a planner whose own has too |

Both showed on nine real coordinators, and neither does now. It was not run again on separate machines.
To forbid the founding would leave a region that has really lost two thirds without a planner. To rank by how many nodes report now would let two planners each give way to the other.

The cost: a `node remove` that was given to the third, and is unfinished, is dropped at the heal.

## Trials that gained nothing

- **[One connection for both directions](two-way-mesh-trial.patch).** On the same 2 × 12, packets between nodes fell from 32,300 a second to 24,200. The median machine was about 60% busy either way.
  The tunnels carry 15,000 segments a second for a node's 3,300, so bytes seem to cost more than packets. It would also reorder messages whenever a link changed connections.
- **[Single reads spaced by how long a node takes](paced-gather-trial.patch).** Calls for prices halved, but 217,000 cells were read a second, against 404,000 without it in the next run. The first run also bore the rebalancing, so this says little either way.

## What is left

- A dozen one-core machines are 60% busy at the standard load, and take at most 1.2 to 1.5 times that. Any second that is lost takes several to make up.
- The planner moved a range nearly every second for the first minute of a load. Each move wakes a passive standby, which replays up to 15 s of every log.
- A client's buffer is shared by all logs, so its rate is that of the slowest. In one run a log with two replicas on stalling machines changed leader ten times in a minute, while the other nine had little queued.
