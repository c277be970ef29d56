# A steady load of reads comes to rest

## The problem

In a calm cluster of three nodes under map reads, [leases kept moving](plain-clients.md): 41 to one node in a second, and then about two a second.
A move refuses its range for 100 to 250 ms, and a map needs nearly every range, so its p99 was 300 to 410 ms.

## The causes

Probation was the first guess, and nothing pointed to it: it would have taken a node's log too, and the logs stayed. There were two causes.

**The 41 were the cluster's start, and no planner's doing.** A free lease goes to the first bidder. The preferred replica takes it only once it is `Steady`, after 10 s.
They moved 10 s after the logs opened, and were all of one node's preferred ranges. In the simulator a third of the leases move then in two seeds of three, under the first plan, and none afterwards.
That rule keeps leases from a node that has just come back, and stays. A standby now [leaves the first bid](catching-up.md#leases-at-a-start) to the preferred replica.

**The rest were the planner's weights for reads.** Its model hid that, since there all nodes reported at once. With each reporting once a second at its own moment, leases moved for ever.

| fault | fix |
|---|---|
| A range's average rose at its holder's report and sank at its standby's, by a tenth. All of a node's ranges did so together, so the last node to report seemed the busiest | Each node has its own average, and a range has their sum |
| While a load rose, the last node to report had up to a second more of it | All are read as of one report interval ago |
| 100 reads a second were taken from each range, so 130 weighed three times 110, and a tenth's error became a half | One factor discounts all ranges, by the busiest |

Not tried: a wider gap, or a rest after each move. Either would hide a wrong measure, and slow the relief of a hot range.

## What each change gained

In the model (`reads_test.go`), with no events and 128 ranges that are read at rates within 30% of one figure. Leases moved in the first minute, and in the next two:

| nodes, and reads a second of a range | before | without the common time | without the common factor | all three |
|---|--:|--:|--:|--:|
| 3, 100 | 424, 1,473 | 0, 0 | 0, 0 | 0, 0 |
| 3, 1,600 | 139, 0 | 68, 0 | 0, 0 | 0, 0 |
| 6, 240 | 310, 720 | 0, 0 | 16, 0 | 0, 0 |
| 6, 1,600 | 284, 240 | 57, 0 | 30, 0 | 0, 0 |

The price is that the planner sees reads a second later. The busiest survivor of a lost domain has 1.25 to 1.42 times the mean, as before.

On real processes, 2 × 3 nodes shared two cores of a busy machine, with their data in memory. From 12 s after the start they had 50 maps of 300 cells a second over HTTP, for 28 s. The builds ran alternately.

| ms | before | after |
|---|--:|--:|
| A map's median | 4.4, 4.8, 3.7 | 3.5, 3.8, 3.7 |
| Its p99 | 275, 273, 359 | 12, 12, 18 |

## Not done

- **A move still holds up its range for 100 to 250 ms.** That [has since been mended](reads-at-scale.md#handing-a-lease-over).
- **Streams are still weighed above a fixed 50 a node, and not averaged.** Streams that come and go were not tried.
