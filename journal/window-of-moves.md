# One window of moves

## The problem

On 2 × 48 machines, the loss of one domain of three made answers partial for 40 s, again at its replacement, and worst at its return. Each node had a budget of 128 incoming ranges, so all 128 ranges and 14 logs moved at once.
The planner also gave ranges to nodes that were 13 s behind, and weighed no reads: the six nodes without a log held 116 of 256 replicas.

## The options

| | why, or why not |
|---|---|
| Never replace a whole domain | A trial had no wave at the replacement, but failed at the return, and leaves two copies for good |
| A smaller budget for each node | Sources and logs are shared, so a large region still starts everything at once |
| A window that grows while nothing lags | Built first. Copying gives way, so it shows as lag only once the cores are full: it grew to 12 of 32 ranges and filled them |
| **A window that grows only while it turns over** | A move takes the cores that are spare, so moves that end quickly are the sign of room. It needs no new signal |

An operator's add or removal starts with the whole window, since [batches are slow](moves.md), and goes on under lag with a smaller one: adding nodes is the cure for lag.
Anything else starts at a sixteenth of the ranges, and stops under lag. After 30 s a sixteenth is let through anyway, so that neither a stuck move nor lasting lag blocks a repair for ever.
The budgets for each node and their three constants are gone.

The rule that an outage replaces nothing left some ranges on one disk for good, and a domain of four nodes in ten counted as one. Such ranges are now copied whatever lags, and one domain is never an outage.

## What each change gained

Nine nodes share two cores, at half of the 1.9 to 2.4M events a second that they held. A domain is frozen for 50 s, and replaced after 20. The machine was shared and noisy, and the first three rows are single runs.

| build | partial after the return | the oldest watermark | intake in the worst 5 s |
|---|--:|--:|--:|
| Before, at another hour and load | 3 s in all | | 28% |
| A window that grows while nothing lags, and [probation](probation.md) for a node that returns behind | 10 s | 49 s | 44% |
| And a node on probation replays its backlog in the background | 0 | 1.0 s | 86% |
| And the window grows only while it turns over (three runs) | 0 | 0.6 to 0.7 s | 97 to 98% |

The wrong guess was that moves made the return bad. Most of it was three nodes replaying 50 s of log at full speed, for replicas that nobody was waiting for.

In the planner's model, with 128 ranges:

| change, by itself | without | with |
|---|--:|--:|
| The window: moves at once, to replace a domain of 9 to 48 nodes | 126 to 128 | 16 to 24 |
| And at its return | 132 | 24 to 32 |
| Its price: seconds to replace the domain | 2 to 5 | 11 to 14 |
| Reads weighed on both replicas: the busiest survivor of 48 nodes against the mean, where reads cost 8 times what events do | 3.4 to 3.6 | 1.25 to 1.42 |

`bench --scenario kill-domain` had 2 × 9 nodes on four cores, with the standard reads. The runs, in order:

| scale | result |
|---|---|
| 0.25, which was about all that those cores held | It collapsed during the replacement, in both regions, and was stopped |
| 0.125 | Nothing late or shed; the longest pause was 2.2 s |
| 0.125 | **Missed**: a multiplier was partial in one 5 s of the return. Another cluster on the machine was starved in the same seconds |
| 0.125 | The machine starved from the fill on. It showed [moves that could not end](probation.md#what-went-wrong-on-the-way), and was stopped |
| 0.125, three runs with that mended | Nothing late or shed; pauses of 2.3 to 2.4 s. The nodes used 2.8 to 3.1 of the four cores |

## Not done

- **A read as 20 events and a stream as 2,000 a second are estimates**, from the costs of each. They were not fitted on a cluster, and nothing here was run on separate machines.
- **Replacing a domain doesn't look at memory.** The survivors hold half as much again.
- **A node's leases in one or two logs.** A range's lease is in log `range mod shards`. A first plan could align them, but each balancing move and each failover adds a log to some node, so keeping it would cost balance.
- **While a log moves it has four voters for a moment**, two of them in one domain. Status is degraded then. A joint change would close that.
