# EDGE-9: `node remove` said that a live node was drained

**How it showed.** `node remove west-2 --region east` exited with 0, and said that west-2's data could be deleted. It still served. A misspelt name did the same.

**Cause.** `RemoveNode` in internal/operator took "not listed by the node that answers" for "gone", also at its first look.

**Fix.** A node counts as gone only once the planner has taken the order, or it has been seen draining. The planner takes the order for a member, or for a node that it has removed before, and refuses any other name.

**Cost.** To repeat a finished removal needs a planner.

**Test.** `TestNodeRemoveFailsForANodeOfTheOtherRegion`.
