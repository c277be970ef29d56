# REC-62: A second guard hid a planted bug

**Found by** .ci/run, on the fixes that followed 263c8dce: "a region that was down publishes at once" was not caught.

**Cause.** The plant takes the muting out of a dormant log's grants. The fix of [PROM-32](PROM-32-a-holder-trusts-a-dormant-logs-time.md) has a holder refuse by itself while its lease's log is dormant, so the plant alone gave no price.

**Fix.** The bug is planted in both guards, through the table `unguarded`, which chaos's bugs had already. Seed 0 catches it again, and no seed was added.

**Cost.** None to the product: only its tests changed.

**Test.** `TestSimulatorCatches/a_region_that_was_down_publishes_at_once` in internal/harness/planted.
