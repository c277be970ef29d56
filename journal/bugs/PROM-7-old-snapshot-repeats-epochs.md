# PROM-7: a region on an old snapshot gave out its old epochs again

**How it showed.** All of a region's nodes started on a backup, with the twin alive. Reads went back, and one `(epoch, version)` had two values, until the region was rebuilt.

**Cause.** The region published once it had heard from its twin, though that same exchange showed that it had lost entries. In a cut it published on the witness's word, and the witness knew nothing of how far it had come.

**Fix.** A log that can't prove its disks is dormant, whatever the witness says. Its twin refuses it if it lacks anything that crossed the link.
Otherwise, and on `region resume`, it passes over as many terms as the ranges could have used since the last entry on its disks, at one a second each. Prices then go on from the old ones, but under higher epochs.
[Epochs by counters](../terms.md#what-no-rule-can-do) has what that assumes.

**Cost.** That region's zones have no prices until the heal and the rebuild, or a takeover.

**Tests.** `TestAColdCopyThatIsResumedGivesNoOldEpoch`, `TestARegionOnAnOldSnapshotGivesNoOldEpoch`, `TestTheWitnessLetsNoRegionOnAnOldSnapshotGiveAnOldEpoch` and `TestARegionOnASnapshotThatNobodyKnowsToBeOldGivesNoOldEpoch` in internal/harness/sim.
