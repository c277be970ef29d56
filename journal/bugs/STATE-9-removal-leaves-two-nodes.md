# STATE-9: A removal that left two running nodes was accepted, and never ended

**How it showed.** Of four nodes one was dead, and another was removed within a minute of that death or of any change of planner. It drained for ever, and the dead one's removal was refused.

**Cause.** A node that was down counted as working until it was dead, and that clock starts again with each planner.

**Fix.** Only members that are not down count.

**Cost.** A removal that needs a node which is just restarting is refused, and has to be given again.

**Test.** `TestARemovalThatLeavesTwoRunningNodesIsRefused`.
