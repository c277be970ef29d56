# STATE-14: A range that was saved just before a power cut isn't served while the log waits

**Open.** Fixed but for a checkpoint that is past what the replicas have applied. It is what remains of the cost of [STATE-13](STATE-13-later-disk-spoils-checkpoints.md).

**How it shows.** A region loses power, and two of its three nodes return. A range refuses every read until the third is back. `TestTwoNodesThatReturnFromAPowerCutServeReads` showed it in 3 of 60 runs.

**Cause.** A range is served only once each log has fed it an entry, which shows that its checkpoint is of that log. A log that waits makes no new entry, and has none after a checkpoint that was saved at its end.

**Fix.** While a restarted log has no leader, a range that is exactly at a replica's last applied entry gets a frame without events. That costs nothing but those frames.

**What is left.** A checkpoint can hold an entry that the returning replicas don't know to be committed. It then looks like one from a later history that was given up, which must not be served.

**To try.** Look for the checkpoint's last entry among those that most replicas hold and have not applied. Nothing has been tried yet.

**Tests.** `TestARangeThatWasSavedAtTheLastEntryIsServedWhileTheLogWaits` in the simulator. `TestARangeThatWasSavedPastTheReplicasIsServedWhileTheLogWaits` shows the rest.
