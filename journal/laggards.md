# A publisher that is short of CPU

*This was replaced by [prices in the log](prices-in-the-log.md).*

## The problem

In the [second check](runs/faults.md#a-second-check-from-the-documents-alone), one two-core machine was far slower than the rest. For half a minute at a time its multipliers had watermarks of 2 to 3.7 s, with no fault under way.
Its standbys were 0.2 s behind the log all the while, and reads of windows went to them. But a holder kept its lease until it was 3 s behind, and a moving price is [a second older than its inputs](watermarks.md#a-multipliers-watermark).

## The options

| | why not, or why |
|---|---|
| Count as lagging sooner, by its own clock | When a log pauses both replicas would, and whichever forgot that first would take the lease for nothing. It would also take a wrong clock for lag. |
| Go by the log's head | A starved node hears of the head as late as of everything else. |
| Have the planner [rate the machine](placement.md) | It doesn't in a small region, and it takes 8 s and a move. |
| **The deputy compares the publisher's prices with what it has read itself** | A pause of the log cancels out, and no clock is used. |

Only the last was built: `internal/state/replica/laggards.go`. A deputy that sees the publisher trail by half a second, twice, bids as *ahead*, and the lease moves as in a planned handover, so no price does.

## What was tried

The simulator stalls the preferred node's state actor for 0.3 to 1.1 s, again and again. The aim was no partial multiplier after the first 5 s.

| the deputy | answers that were partial | seeds that missed the aim |
|---|---|---|
| does nothing | 9 to 18% | 5 of 5 |
| judges each bulletin's step, and keeps the lease for a minute | 0.2 to 2% | 4 of 5: the laggard took the lease back |
| and keeps it while the laggard's requests show that it still trails | at most 1.2% | 4 of 30, by up to 2 s |
| judges the age of the last step instead, in every slot | at most 4% | 2 of 20: the laggard judged the healthy node |
| **and doesn't judge for 4 s after it has stalled itself** | at most 0.5% | **0 of 40** |

The last two rows had 32 ranges. With the test's own 1 to 4, none of 10 seeds missed, but one took 4.9 s.

- **The first wrong guess** was that a starved publisher steps from old inputs. More often it waits for fresh ones, so its bulletins are fresh and late.
- **The second** was that a laggard can tell that it is one. Bulletins wait in the same queue as its events, so by the time it reads one, it has caught up with it.
- *Ahead* was first a rank of its own, which shifted the others. A second reading showed that during an upgrade old nodes would then have outbid new ones, and kept their leases while stopping. It is now a flag that only decides who is asked to yield (1c16770).
- **A move made laggards of healthy nodes.** When a lease passed to a third replica, the new one saw its old publisher fall silent. A concert at the full load had 283 changes of epoch among its audited cells, and one multiplier missing for 2.2 s,
  probably because a node that the plan had just dropped bid as ahead, and got a lease where no gateway looked. Now only two replicas at rest judge each other (8e850c3).
  At scale 0.5 on one machine, that took a concert's handovers from 920 to 246, of which none took over 0.1 s.

## What is left

While a fill saturates every core, nodes trail by turns, and leases moved about ten times a range in 80 s, most with a pause of 0.1 to 0.3 s. That was not counted before the change.
The first seconds are not covered, nor a range whose two replicas are both starved. A clock that jumps can delay a publisher's step and so cost it the lease for 30 s; in the simulator that paused a range for 0.2 s at most.
