# Catching up, and a partitioned domain

[Separate machines](runs/separate-machines.md) showed a busy region that never caught up, and a partitioned domain that cost 20 s each way. The changes below were [run on such machines](runs/separate-machines-again.md) only later, and together.
Each cause was found by reading, and is shown by a test in simulated time that fails without its fix. The runs on real processes shared one busy machine.

## A guaranteed share

| cause | change | by itself, in simulated time |
|---|---|---|
| A replay rested 7 times as long as it worked. One that is under 8 times as fast as the log then loses ground, until its 2 minutes in the background are up | Rests never slow it below twice the log's speed | From 10 s behind: 15 s behind after 15 s, and now level |
| A backlog got nothing once any range lagged by 250 ms | It keeps its floor until many ranges lag by 500 ms, or one by 1 s | Beside a lag of 300 ms: at most 1.125 times real time, and now 1.3 |
| The throttle took a backlog for a flood, and a lag of 200 ms above the least for its doing | The gain is at least 1.1 while no sender here waits and the delay is under 400 ms | Reaches real time after 14 s, and not 24 |
| The floor followed the region's own rate, which is nothing once its senders have failed over | It follows both regions' live rate | Not measured |

A share of CPU time was the other option. It guarantees no progress, as the first row shows.

**On real processes there was no gain.** `kill-region` for 20 s, with six nodes and the load on one CPU, one run each:

| scale | before | after |
|---|---|---|
| 0.025, which keeps the CPU 90% busy | Fresh 39 s after the restart | 33 s |
| 0.05, which is more than it can take | 45 s behind when stopped, after 80 s | **99 s behind** |

The second row [did not repeat](drain-speed.md#over-capacity). A load of a checkpoint still gets only an eighth of its fair share.

## A partitioned domain

In the simulator, with 2 × 48 nodes, 14 logs and hardly any events, a domain was cut off for 84 s. No watermark was over 1.35 s old at the loss, or 0.7 s at the return. So the protocol's timeouts are not the cause, and these costs are the suspects:

| suspect | change |
|---|---|
| A new leader lacks the ranges' sets of cells, and counted every event as a new cell. **That explains the refusal a second after the loss** | One request is still held to that worst case, but the next only to the survey's estimate |
| It asked for 3 MB of sets ten times a second, answered or not, on the connection that carries heartbeats | Unanswered questions count against that limit, and a node that is down is passed over |
| Every returning voter was sent its backlog at full speed, by every leader at once | It rests as a learner does, while a majority is level without it, for 30 s at most |
| A returning node with a log and no ranges showed no lag, and so fed ranges at once | Its log's lag puts it on probation |
| One domain could have 3 of 5 coordinators, or all 3 in a region that had grown | They are spread evenly, and again after a domain returns |

| run | result |
|---|---|
| `kill-domain --via http --scale 0.03 --sources 40 --reads 0.5`, using 2.2 to 2.5 of 4 CPUs | Three held, with pauses of 1.9 to 2.1 s. **The second of four missed**, by 21 s, while builds on the senders' CPUs made them up to 1.2 s late |
| The same at 0.04 with 200 sources, using 3.2 of 4 | **Missed**: 15.5 s late, and a pause of 8.4 s. A second run starved before its fault |
| A leader at a tenth and a third of its CPU, by HTTP, at half of 1.45M events a second | Nothing partial or shed, in one run |
| A frozen domain, by the Go client, before these changes | Nothing partial or shed, in one run |
| `rush_while_a_domain_is_lost` on 3 CPUs | **Still broken.** Prices had gaps of 5 s before the fault, and 17 s at the return. The benchmark's longest pause was 68 s, and it exited with an error though it found nothing wrong. Not traced |

## Leases at a start

A free lease goes to the first bidder, so [a third of them moved](reads-at-rest.md) once the preferred replicas were steady. A standby now makes no bid until 0.75 s after a log's first grant to it, unless the plan has the preferred node down or slow.
Counting from each load of a range was built first, but would have slowed a failover to a replica that had just loaded. To let the table wait would put a timer in replicated state.

That shifted a script onto an older fault. A tick that fired early left a late word of the caps for the next draft, which a holder then used after a pause. An answer that comes in time now clears it.

## A broken link

`moves_past_faults` twice had no ack for over 5 s. A node that couldn't reach a log's leader took none of its events, and each attempt there used up the sender's timeout.
A follower now forwards them, once the first node's probe of the leader has failed, and gives up if the leader is silent to it too. The scenario then held, in one run.
