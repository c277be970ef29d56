# JUDGE-8: the storm spoiled the only sound disk of a restored region

**How it showed.** Simulator seed 8003338, at 795dec6a: "false alarm: lost a range". Three nodes were restored to a backup, and their twin was emptied. Before they started, the fault "old disk" gave one of them a copy from *after* the backup.
Its log won, as [STATE-18](STATE-18-later-disk-wins-a-restored-log.md) says it does in a region of three, and was trimmed past the backup's checkpoints. 0.2 s later the storm replaced that disk again, before its checkpoints were copied.
Seed 1008019117, at 9e6c264c, was the same, and also showed [STATE-37](STATE-37-a-log-opens-on-another-historys-checkpoint.md).

**The ranges were really lost, beyond promise 1.** To the nodes this is two old disks beside a current one, which must win; then the current one is lost too. That is three bad disks, and no twin.
The storm counted one, since it took the backup for the truth. The log was dormant, so nothing had been acknowledged since the restore, and status named the ranges. To restore again mends it.

**Fix.** In the storm. A disk from after the backup that wins an election for a new life is spared until another node serves each range. No excuse was added, and the disk may still be lost before it wins.

To have the other replicas keep their logs until the winner's checkpoints are copied would survive this too. It was not built: it is one more repair, for a case that a second restore mends.

**Test.** `TestTheStormSparesALaterDiskUntilItsRangesHaveBeenCopied` in internal/harness/sim wipes the disk at the first moment that the storm allows.
