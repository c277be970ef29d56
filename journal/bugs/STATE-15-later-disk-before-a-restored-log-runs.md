# STATE-15: a disk from after the backup spoiled checkpoints, if the restored log had yet to run

It was what the second half of [STATE-13](STATE-13-later-disk-spoils-checkpoints.md)'s fix let back in.

**How it showed.** In a restore, one node of a log was left on its later disk, and another was slow to start. The operator noticed, and gave the first its backup alone.
On five nodes, status then said that a range had no checkpoint.

**Cause.** Until the restored log has run, nothing tells a backup from a replica that lags, so it seconds the later disk (`Group.Seconded`). The ranges took that disk's entries, and saved checkpoints there.
If the later disk had been trimmed past them, they gave their checkpoints up for its own.

**Fix.** The word of a replica that has heard no leader since it started is good for reads, and for nothing that lasts.

- Its frames are `Dated`. A range that stands on one is not saved until a log with a leader has gone on from there.
- If that log doesn't, the range is loaded again from its checkpoint, which is not blamed.
- Such a replica strands no checkpoint.

To second a replica only if most have applied as much was tried first. Two nodes that returned from a power cut then served no reads in one run of three.

**Cost.** A field in the feed's answer, which an older program passes over. While one log waits, the ranges that it has fed since make no checkpoint, so a larger region's other logs are not trimmed,
and a range that reaches the limit of unsaved events reads those logs no further. It is still served, and its watermarks are held by the waiting log in any case.
At first it was loaded again, and so without end. That is now only for one that has yet to catch up. A copy that every returning replica has trimmed past isn't served until the log has a leader.
While the later disk is in place, reads may hold its events, which were acknowledged.

This is for a log that waits. For one whose replicas are all up, see [STATE-18](STATE-18-later-disk-wins-a-restored-log.md).

**Tests.** `TestALaterDiskSpoilsNoCheckpointBeforeTheRestoredLogHasRun` in internal/harness/sim, and `TestWhatALogWithoutALeaderGaveIsServedAndCanBeTakenBack` and `TestARangeThatALogKeepsFromBeingSavedIsStillServedAtTheLimit` in internal/state/replica.
