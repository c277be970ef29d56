# JUDGE-16: A recovery overran its limit, half of which nodes were kept down for

**Fixed**, in the judge. Found by seed 12004468, which fails as stuck at 43efeeb6.

**Cause.** The simulator allows 150 s once everything is mended, but a long outage of a node outlasts the storm. Here three of the west's four nodes were kept down for up to 72 s more, while the east had no disks.
[The guarantees](../../docs/guarantees.md#when-twinsurge-waits) have the logs wait for those nodes, and an overridden log 30 s more. The simulated operator started the east 12 s later, and the rebuild took 30 s. The limit came within 3 s of its end.

**Tried.** With the 150 s counted from the end of the outage, the seed passes. That was not kept, as it lengthens the limit also where the outage stops nothing.

**Fix.** The 150 s stand still only while that fault is in force and a log of its region has no leader.

**Cost.** Such a run has that much longer than it had.

**Test.** `TestRecoveryIsTimedFromTheEndOfAnOutageThatStopsALog` in internal/harness/sim. The old judge calls it stuck while two nodes of three are still kept down, so no product could pass.
