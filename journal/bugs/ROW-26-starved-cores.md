# ROW-26: `stale`, `paused` and `stuck` on starved cores

No bug was found beyond the starving. The runs were at 4be95cd, on cores that were starved on purpose, and [only the names of the rules](../runs/second-round.md) are on record.

All three rules are limits on wall-clock time, which a node without CPU can't keep. `stale` for want of CPU is among [the known issues](../../docs/known-issues.md).
What would be a bug is a cluster that stays paused or stuck once it has CPU again.

**Test.** `TestAStarvedClusterServesAgainAsSoonAsItHasCPU`, in the simulator, stalls actors on every node for 30 s, for up to 3 s at a time. Within 5 s of the last stall, every cell must have one publisher and every range be fresh.
It passes with no change to the nodes. The simulator has no etcd, gateway or queue that fills, so this says nothing of those.
