# STATE-18: a disk from after the backup wins a restored log's election, and ranges are lost

**Open.** It takes a restore that departs from the guide, in a region of more than three nodes. It was found by running [STATE-15](STATE-15-later-disk-before-a-restored-log-runs.md)'s script on more shapes, and is older than that fix.

**How it shows.** One node is left on its later disk as a restored region first starts, and all the replicas of one of its logs are up. Status then says that no node has a checkpoint of some ranges, and they give no answer.
To give that node its backup doesn't help. To restore every node again does, but forgets what was acknowledged in between.

**Cause.** The later disk has the best log, so it wins the unanimous election, and the others take its history. That log has been trimmed past the backup's checkpoints. The later ones were on disks that the restore replaced.

**Why the log can't tell.** Its replicas see the same when one was down for long and another is on an old copy. The third disk is then the only one with acknowledged events, and must win. Nothing on a disk says that it is from a backup.

**What was tried.** Nothing yet. Only the ranges' checkpoints tell the two apart, so a restarted log would have to hear of one for every range before it elects a leader.
Any restart of a region would then wait for nodes that hold none of the log. Or a restore could mark its disks, which changes the guide's commands.

**Shown by** `TestALaterDiskThatStartsWithARestoredRegionCostsNoRange` in internal/harness/sim.
