# STATE-13: a disk from after the backup spoiled every checkpoint of a range

**How it showed.** The simulator's fault "disk from before a restore" found it, in about one seed in forty. One node started on its later disk within seconds of the restore. Status then said that no node had a checkpoint of a range, and the twin was empty.

**Cause.** The later disk's replica fed the ranges before it had heard from a leader. They stood at the backup, took its entries as the next ones, and saved checkpoints there in place of the sound ones. The restored log rightly refused those.

**Fix.** A replica gives the ranges nothing until it has applied an entry of a living leader's (`Extent.Dated`).

At first that left a region with no reads at all when two of three nodes returned from a power cut, which the check against the promises found. So a replica also feeds them while its log waits for a missing node,
if most replicas have answered it from a log (`Group.Seconded`). A replica of another history doesn't answer, once the restored log has run. For the time before, see [STATE-15](STATE-15-later-disk-before-a-restored-log-runs.md).

**Cost.** If all of a log's replicas have restarted and most are still missing, ranges that start then are not served. Read from the other region; such reads used to be given, marked partial.

**Tests.** `TestADiskFromAfterTheBackupSpoilsNoCheckpoint`, `TestALaterDiskSpoilsNoCheckpointWhileTheLogWaits` and `TestTwoNodesThatReturnFromAPowerCutServeReads`.
