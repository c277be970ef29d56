# JUDGE-12: The simulated operator wipes no region beside a twin that was overridden

Seed 511005502 ended at c499f8b3 with the west's log an hour ahead, and refusing, after the clocks of both regions had jumped together.
[The runbook](../../docs/guides/runbook.md#wrong-clocks) says to wait, or to empty the region and rebuild it. The simulated operator tried the latter every second, but through the storm's fault of a lost region, which is skipped once the twin has given any entries up.

The operator's wipe no longer has that guard, and the storm's keeps it. The seed then recovers, with no new excuse.

**Cost.** None to the product: only its tests changed.

The test is `TestARegionThatRanAheadIsRebuiltFromATwinThatWasOverridden`.
