# PROM-4: One broken path between two nodes cut the regions off from each other

**How it showed.** One node of each region couldn't reach the other, and the other eight paths worked. Every read of both regions was partial, and the backlog grew, until the path was mended. Status named neither node.

**Cause.** A log shipped only from its leader straight to the twin's leader.

**Fix.** `internal/log/replication/router.go`. A leader that isn't heard sends scouts by way of its followers and the twin's. If they keep coming and nothing else does, the twin's leader sends one back,
and the first goes that way until a knock between them is answered. Status names the two nodes, in a notice.

The first form of this took a slow path for a broken one. On a narrow link, probes on idle connections overtook the shipments, which looked like a gap, and the copies filled the link: a backlog that fitted through in 9 s never drained.
So a scout is no probe, and it says how long the sender's heaviest recent message would take at 16 KiB a second. Nor did the confirmation of a read's epoch go round, so prices paused if the witness then died.

To hand the leadership over was rejected. It stalls both logs, the plan would hand it back, and two leaders that move at once can land on another broken pair.

**Cost.** A new message, from cluster version 3. In a cut a leader sends twice as many probes. A detour takes up to two more hops within the regions.
A break is gone round after about a second, and one more for each 16 KiB of the heaviest message of the last 30 s, up to 30 s. Reads may be partial until then.
It needs one pair of the log's replicas that can reach each other in both directions. Neither limit breaks a promise: without such a pair the log is cut off, and a broken path is a fault, which may cost time if the reads say that they are partial.

**Two tests were replaced**, since the new probes gave their seeds another story, which showed a flaw in each.
`TestABacklogDrainsOnMachinesThatOthersKeepBusy` read a steady 1.30 as 1.24 in one story of twelve, also without this fix, when its last sample fell just before a commit. It now measures eight seconds against the same limits.
`TestALateGreetingFromAnEarlierRebuildIsNotAdopted` could take a greeting that has no pairing yet, which no leader sends.

**Test.** `TestOneBrokenPathDoesNotCutTheRegionsOff` in internal/harness/sim, with four kinds of break, and `TestPricesAreConfirmedRoundABrokenPathAsTheWitnessDies` beside it. `TestASlowPathIsNotTakenForABrokenOne` in internal/log/shard. On real processes, the scenario `one_node_loses_link` of test/promises.
