# STATE-8: A second process with a running node's name takes it at that node's first stall

**Open.** Found at 03d6772.

**How it shows.** A configuration is copied, or a machine cloned. The second process waits unseen. After 2.5 s of silence from the real node it has the name, status is `unavailable` and names the wrong cause, and some sends are refused.

**Cause.** The refusal lasts only while the first one's report is fresh, and the refused process tries for ever. The plan then has its address, while the mesh keeps its connections to the first.

**Tried.** Nothing yet.

**To try.** A process that is refused for its name should exit with that message. Close a link when the plan changes its node's address.

**Shown by** `TestANamesakeDoesNotTakeTheNameOfANodeThatStalls` in internal/cluster/coordinator.
