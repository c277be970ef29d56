# STATE-15: a disk from after the backup spoils checkpoints, if the restored log has yet to run

**Open.** It is what the second half of [STATE-13](STATE-13-later-disk-spoils-checkpoints.md)'s fix lets back in.

**How it shows.** In a restore, one node of a log is left on its later disk, and another is slow to start. The operator notices, and gives the first its backup alone.
On five nodes, status then says that a range has no checkpoint. On three, the node that was down still had one. To restore every node again cures it, as that replaces the spoiled checkpoints.

**Cause.** Until the restored log has run, nothing tells a backup from a replica that lags, so it seconds the later disk (`Group.Seconded`). The ranges take that disk's entries, and save checkpoints there.

**What was tried.** [Seconding a replica only if most have applied as much](STATE-15-later-disk-before-a-restored-log-runs.patch) passes the test.
Before the fix of [STATE-14](STATE-14-range-saved-just-before-a-power-cut.md), two nodes that returned from a power cut then served no reads, in two runs of two on real processes. With that fix, they still served none in one run of three.
It was left out, as only the replica that is further behind would feed the ranges, which widens what is left of STATE-14.

**Ideas.** Compare with the end of the other's log, and not with what it has applied; a `Pledge` doesn't say that yet, and a replica that lagged would still cost the reads.
Or serve such entries, but save no checkpoint until the log has a leader.

**Shown by** `TestALaterDiskSpoilsNoCheckpointBeforeTheRestoredLogHasRun` in internal/harness/sim.
