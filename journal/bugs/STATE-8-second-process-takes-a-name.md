# STATE-8: A second process with a running node's name took it at that node's first stall

**How it showed.** A copied configuration. The second process was refused, unseen by status, and tried for ever. After 2.5 s of silence from the first it had the name, while the first went on leading a log that was now looked for at the second.

**Cause.** The refusal lasted only while the first one's report was fresh, and neither process ever gave up.

**Fix.** Once the holder of a name has reported again after the other was refused, both are known to be alive, and the refused one exits. That holds either way round, so a node whose name was taken during a stall exits when it wakes. Status names the refused process.

A namesake of the planner itself was at first never refused, unless the planner was among its seeds: it took other nodes' word of the planner for stale news of itself. It then had the name at the planner's first stall. That showed once in the second test below, on a starved machine. A node now passes over such word only if it names its own address.

**Cost.** The region is degraded for 10 s after such a refusal.

**What it leaves.** A second process can [still take the name in a stall](OP-1401-a-namesake-takes-the-name-in-a-stall.md). The first then exits, and the region goes on as after the loss of that disk.
That breaks no promise: it is one node returning on another disk, which a region bears with no loss, and nothing can tell it from a node that was replaced on purpose.

**Tests.** `TestASecondProcessWithARunningNodesNameExits`, `TestANamesakeDoesNotTakeTheNameOfANodeThatStalls` and `TestANamesakeOfThePlannerExitsThoughItJoinsThroughAnother`.
