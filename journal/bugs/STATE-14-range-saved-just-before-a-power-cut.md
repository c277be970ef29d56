# STATE-14: A range that was saved just before a power cut wasn't served while the log waited

It was what remained of the cost of [STATE-13](STATE-13-later-disk-spoils-checkpoints.md).

**How it showed.** A region lost power, and two of its three nodes returned. A range refused every read until the third was back. `TestTwoNodesThatReturnFromAPowerCutServeReads` showed it in 3 of 60 runs.

**Cause.** A range is served only once each log has fed it an entry, which shows that its checkpoint is of that log. A log that waits makes no new entry, and has none after a checkpoint that was saved at its end.
The checkpoint can even hold an entry that the returning replicas don't know to be committed.

**Fix.** While a restarted log has no leader, a range that is at a replica's last applied entry, or past it, gets a frame without events. Such a checkpoint may be of a later history that was given up,
but by the rule of [STATE-15](STATE-15-later-disk-before-a-restored-log-runs.md) the range is only served, and the log judges it once it has a leader.

**Cost.** A range that is past every replica has watermarks of 1 until then. Those replicas may be from before an override, and so can't say where the log had holes.

**Tests.** `TestARangeThatWasSavedAtTheLastEntryIsServedWhileTheLogWaits` and `TestARangeThatWasSavedPastTheReplicasIsServedWhileTheLogWaits` in the simulator.
