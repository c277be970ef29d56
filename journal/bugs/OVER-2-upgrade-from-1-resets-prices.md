# OVER-2: The upgrade from version 1 dropped every price to 1.0

**How it showed.** A cell at 5.0 before the upgrade, whose target never fell, read 1.2 after it.

**Cause.** Version 1 stored no prices, so there was none to go on from. It started a price at its target whenever it had none, and later releases take a cell without one to be at 1.0.

**Fix.** A range's first step after version 1 puts each price at its target. A lease table knows that its log goes back to version 1 by two fields that only that wrote, keeps that, and says it in its grants.
The step is made even if it is empty, so that a later surge climbs by steps, and only once the range has read all its region's logs. Until then a read of a cell that isn't at its target waits.

Nothing can tell where a price was that was still on its way. It starts at its target too, as in version 1 after a restart, and the publication's `previous` is its own value.

**Cost.** One field in a lease table and in a grant, which earlier programs pass over.

**Tests.** `TestAnEarlierReleaseIsUpgradedARegionAtATime` in test, and `TestATableRemembersThatVersionOnePriced` in internal/ownership/lease.
