# PROM-7: A region on an old snapshot gives out its old epochs again

**Open.** Found at 03d6772.

**How it shows.** All of a region's nodes start on a backup, with the twin alive and the link up. Reads go back, and one `(epoch, version)` has two values, until the region is rebuilt.

**Cause.** The region publishes once it has heard from its twin, though that same exchange shows that it has lost entries. Its terms recur, as in PROM-2.

**Tried.** Since [OVER-1](OVER-1-known-loss-served-whole.md), a region that the twin shows to have lost events gives no price while it hears the twin. That leaves one that has lost only prices, or is cut off again.

**To try.** Stay muted, or take a term above the twin's, when the twin holds entries that this log lacks.

**Shown by** `TestARegionOnAnOldSnapshotGivesNoOldEpoch` in internal/harness/sim. On real processes, the scenario `backup_beside_twin` of test/promises.
