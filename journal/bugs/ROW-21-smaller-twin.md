# ROW-21: A region with smaller machines than its twin had no defence for its identities

**How it showed.** In a script, a client took its share of the identities in a region with eight times the memory. The twin had to merge them all, went over its limit, and refused every client of its own.

**Cause.** Each leader went by its own memory, though both tables hold all identities.

**Fix.** A leader's greeting has its table's limit, and both keep to the smaller. It is in the log, so that a new leader knows it in a cut.
It is the limit that is told, and not what is free: a twin that was short of memory as it died would otherwise stop the survivor.

**Cost.** The larger region takes no more identities than the smaller has room for, also while that one is down.

**Test.** `TestARegionKeepsToTheRoomForIdentitiesOfItsSmallerTwin` in internal/log/shard.
