# REV-109: A failed trim leaves two snapshots in force

**Found** by a review. If the directory couldn't be opened or synced after the snapshot's rename, the file was ahead of the log in memory. New replicas then waited for the next trim.

**Fix.** The directory is opened before anything is written, so a want of descriptors changes nothing. A failed sync gives `wal.ErrHalfDone`, which stops the replica. `Open` now syncs the directory before it deletes what that snapshot replaces.

**Cost.** One more sync at each opening.

**Test.** `TestAFailedTrimChangesNothingOrSaysThatItDid`.
