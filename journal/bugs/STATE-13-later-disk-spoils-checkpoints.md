# STATE-13: a disk from after the backup spoiled every checkpoint of a range

**How it showed.** The simulator's fault "disk from before a restore" found it, in about one seed in forty. One node started on its later disk within seconds of the restore. Status then said that no node had a checkpoint of a range, and the twin was empty.

**Cause.** The later disk's replica fed the ranges before it had heard from a leader. They stood at the backup, took its entries as the next ones, and saved checkpoints there in place of the sound ones. The restored log rightly refused those.

**Fix.** A replica gives the ranges nothing until it has applied an entry of a living leader's (`Extent.Dated`).

**Cost.** If all of a log's replicas have restarted, ranges that start then are not served until the log has a leader. While it waits for a missing node, read from the other region; such reads used to be given, marked partial.

**Test.** `TestADiskFromAfterTheBackupSpoilsNoCheckpoint`.
