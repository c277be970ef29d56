# JUDGE-16: A recovery overran its limit, half of which nodes were kept down for

Seed 12004468 fails as stuck, at c499f8b3 and at 6dc3156d. Neither the product nor the judge was changed, so it still does.

The simulator allows 150 s from the storm's end, but a long outage of a node outlasts the storm. Here three of the west's four nodes were kept down for up to 72 s more, while the east had no disks.
[The guarantees](../../docs/guarantees.md#when-twinsurge-waits) have the logs wait for those nodes, and an overridden log 30 s more. The simulated operator started the east 12 s later, and the rebuild took 30 s. The limit came within 3 s of its end.

**Tried.** With the 150 s counted from the end of the outage, the seed recovers and passes every other check. That was not kept, as it lengthens the limit.
