# A slow node is on probation

## The problem

A node that was slow and not dead kept all its duties, and status called it healthy.

| fault | before |
|---|---|
| The leader of log 0 stands still for 0.45 s at a time | 3 to 9% of multipliers were partial at the sound nodes. It still led after 80 s, and status blamed the link |
| Each sync takes 1 to 3 s | Healthy and ready, so the next restart stopped the region |
| A node at a third of its speed, at half of capacity | 1.5 s partial. It lost its log three times in 30 s, since 2 s of being level earned it back |

## The options

| | why, or why not |
|---|---|
| Shorter election timeouts and leases | Every busy machine would then fail over, and the slow node would still win its duties back |
| [Rate the machine](placement.md), in small regions too | It takes 8 s and then a move, and among three nodes nothing can move. It stays, for machines that differ by a fraction |
| The planner reorders each log's and range's list | It has to be undone afterwards, and meets the lists of moves in progress |
| **The planner marks the member, and every node derives the order from the mark** | One field changes, and nothing is copied. A new planner finds the mark and the count of spells in the plan |

Three symptoms count, each only at four times the median node's, since relief can't help what slows every node:

- **The wait of a timer**, over the last 20 samples and not the last seconds: a process that mostly stands still takes few. One wait counts for at most 0.5 s, so a single pause is no symptom.
- **The quickest of the latest syncs.** A large checkpoint is slow to sync on any disk, so the slowest says nothing.
- **How far its replicas trail the other replicas**, if they aren't gaining. It uses commit times and the planner's own clock.

## What went wrong on the way

- **A standby that was recovering took no lease from the slow node.** The slow node first bid as the last of the recovering, which is worth no handover. Its first stall often makes the standby late too, so it kept its leases for 10 s. `chaos` found it. It now bids as the first of the lagging.
- **A node that stopped could not hand over to one on probation**, and left after 15 s with its leases. The mark now counts only while another node of the group is up.
- **The slow node is slow to be relieved.** Its report, its new plan and its release of a lease each take one of its turns. With stalls of 0.5 s on a starved machine the mark came after 4.2 s, and the last partial multiplier after 8.3 s.
  It now reports as soon as its timers cross the limit, which is three stalls where it was four. That is still the thinnest margin of the 5 s.
- **On a machine that starved every node, the marks went round.** Each counted as a relapse, so four nodes of nine ended with 8 to 16 minutes of probation, and one was replaced for symptoms of a second each.
  Moves between two such nodes could not end, as the outgoing replica kept the lease. Now a pardon that is forced clears the count, only a symptom that lasts gets a node replaced, and only a less slow publisher or standby relieves one.
- **A new leader handed the log straight back**, had it not yet the plan with the mark. It now watches the preferred node for 2 s of its own term first. This was found by reading.

## Results

| check | before | after |
|---|---|---|
| The stuttering leader, for 60 s | 3 to 9% partial | None of 7,071 reads; it gave up the log, and status named it |
| Syncs of 3 s | Healthy | Degraded, and named |
| A tenth and then a third of the CPU, nine nodes on two cores at 1.07M events a second | 1.5 s partial, at another hour and load | Nothing partial or shed in three runs; the oldest watermark was 1.4 to 1.7 s |

The symptoms were not measured apart on real nodes. In the simulator each alone takes the log and the leases within 5 s (`grey_test.go`).
