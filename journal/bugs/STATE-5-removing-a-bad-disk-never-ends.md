# STATE-5: Removing a running node whose disk was full or failing never ended

**How it showed.** `node remove` waited for ever, though nothing depended on the node. So did the removal of a node whose disk was full when it was added.

**Cause.** A replica that can't open tries for ever and reports `joining`, and the planner's `letGo` waited until the node reported no replica. In the second case the shard never came to rest, as the newcomer never voted.

**Fix.** A replica that has stopped is not waited for, once the plan has dropped it. A node that is to go and can't save counts as lost, like a silent one: its shards needn't be at rest, and its moves take none of the budget.

**Cost.** None.

**Test.** `TestANodeWithABrokenDiskCanBeRemoved`, `TestANodeWithAFullDiskCanBeRemoved` and `TestANodeThatJoinedWithAFullDiskCanBeRemoved` in `internal/harness/sim`.
