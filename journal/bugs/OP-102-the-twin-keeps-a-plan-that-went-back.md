# OP-102: The twin kept a plan from disks that were gone

**Found by** a check of the operator's tools on real nodes, at 263c8dce. After a rebuild from old disks, the twin refused half of the region's prices.

**Cause.** The twin takes only a higher version of the same lineage.

**Fix.** The answer to a planner's poll of the twin names the plan that the twin holds of it. If that would keep the planner's out, and no node has brought it within two reports, the planner raises its version above it.

Taking any plan that differs was the other option. A node that lags, or a new planner with an old cache in a cut, would then take the twin's routes back.

**Cost.** None was recorded.

**Test.** `TestTheTwinFollowsAPlanThatWentBack` in internal/cluster/coordinator.
