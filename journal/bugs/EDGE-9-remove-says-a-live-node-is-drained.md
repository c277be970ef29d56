# EDGE-9: `node remove` says that a live node is drained

**Open.** Found at 03d6772.

**How it shows.** `node remove west-2 --region east` exits with 0, and says that west-2 is drained and its data can be deleted. It still serves. A misspelt name does the same.

**Cause.** `RemoveNode` in internal/operator takes "no such member" for "gone", also at its first look, and `--region` skips the search for the node.

**Tried.** Nothing yet.

**To try.** Fail for a node that was never seen in this run, and say nothing of deleting.

**Shown by** `TestNodeRemoveFailsForANodeOfTheOtherRegion` in test.
