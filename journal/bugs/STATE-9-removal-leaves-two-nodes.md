# STATE-9: A removal that leaves two running nodes is accepted, and never ends

**Open.** Found at 03d6772.

**How it shows.** Of four nodes one is dead, and another is removed within a minute of that death or of any change of planner. It drains for ever, and the dead one's removal is refused. No data is at risk.

**Cause.** A node that is down counts as working until it is dead, and that clock starts again with each planner.

**Tried.** That change of a few lines passed this test and the planner's others. Nothing else was run on it.

**To try.** Count only members that are not down.

**Shown by** `TestARemovalThatLeavesTwoRunningNodesIsRefused` in internal/cluster/planner.
