# LOG-52: A rebuild waits for a checkpoint of logs that a restore took back

No loss or wrong answer was seen.

**How it shows.** Seed 1512003311 at 6dc3156d, and 513009294, which the patch below also mends. Logs are added after a backup, and the backup is restored. As the twin is being rebuilt, a node starts on its disk from before the restore.
The twin is then `being refilled` for ever, and status says to wait. The restored region takes events, but in that seed published no multipliers, as it had not heard from an open twin.

**Cause.** The later disk's checkpoints have positions in the added logs, and one of the twin's keepers copies one. A keeper never loads its checkpoint, so no log refuses it.
`Positions.covers` lets no checkpoint with fewer positions replace it. The refill waits for that keeper, and the logs are added again only after the refill.

**The way out.** Start that node and all of the twin's on empty disks, and rebuild the twin again. That ended it in three scripted runs of three.

**Fix.** A checkpoint that is later in log 0 covers one with more logs. Log 0 counts the logs, so the other is of a history that was given up. Both seeds and the script pass. The rule also decides when a checkpoint may be dropped.

**Cost.** None was recorded.

**Shown by** `TestARebuildEndsThoughALaterDiskHasCheckpointsOfAddedLogs` in internal/harness/sim.
