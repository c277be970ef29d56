# OP-2552: A quick rolling restart skips a handover

**Found by** a check of the fix of OP-2101 at ec09f684, on real processes.

**Showed as** pauses of 1.9 to 3.5 s in some cells' prices, when each node was stopped as soon as the last was ready. A node exited with its leases and no warning.

**Cause.** A restart replaces the node's etcd member, and `/readyz` didn't wait for the new member's vote. Stopping the next node then cost etcd its quorum, and the region its planner for 1.3 to 4.5 s.
A stopping node also gave up its handover as soon as it knew of no planner, even in the 0.15 s that a change of planner takes.

**Fix.** A restarted coordinator is ready once it has been a voter in the embedded etcd, or 30 s after its start, because a node can serve without etcd. A stopping node waits for a planner for up to 1 s in all.
A stopping etcd leader now hands over to the member that it has been connected to the longest. It used to pick any, even a dead one.

| build, on busy cores | restarts | ready before etcd was whole | pauses over 1.5 s |
|---|--:|--:|--:|
| ec09f684 | 31 | | 6 |
| Only the wait for a planner | 104 | | 2 |
| 9e3ba8e0 | 116 | 114 | 14 |
| Only the wait for the vote | 104 | 0 | 0 |
| The whole fix, with `--stop-delay 0s` | 51 | 0 | 0 |

| option | why not |
|---|---|
| Let a stop wait until there is a planner | Every stop of a whole region would take its full 15 s |
| Ask the etcd member at each `/readyz` | The first trial did. A slow answer, or a new etcd cluster, would make a serving node unready again |
| etcd's `ReadyNotify` | It tells up to 7 s late |
| etcd's choice of a successor for a frozen node too | The members of frozen nodes stay connected, so two could pass the lead to each other without end |

**Tests.** `TestARollingRestartHandsEverythingOver` fails at all three nodes if `/readyz` doesn't wait, and `TestAStoppingLeaderHandsOverToALiveMember` fails with a random successor.
`TestARestartedNodeIsReadyOnlyOnceItVotesInEtcd` and `TestLeaveWaitsForAPlannerButNotForGood` cover the coordinator.

**Cost.** A restarted coordinator is ready 0.2 to 0.7 s later, and up to 30 s later if etcd can't take it. A stop with no planner takes up to 1 s longer.
