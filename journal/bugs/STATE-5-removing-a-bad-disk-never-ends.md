# STATE-5: Removing a running node whose disk is full or failing never ends

**Open.** Found at 03d6772.

**How it shows.** `node remove` waits for ever, though nothing depends on the node. So does the removal of a node whose disk was full when it was added.

**Cause.** A replica that can't open tries for ever and reports `joining`, and the planner's `letGo` waits until the node reports no replica. In the second case the shard never comes to rest, as the newcomer never votes.

**Tried.** A trial of a few lines in the planner ended both removals, and the planner's tests passed. Nothing else was run on it.

**To try.** Don't wait for a replica that has stopped, and count as lost an evicted node that is not among the voters.

**Shown by** `TestANodeWithAFullDiskCanBeRemoved` in internal/harness/sim.
