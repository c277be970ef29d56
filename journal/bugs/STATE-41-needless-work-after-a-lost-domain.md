# STATE-41: The survivors of a lost domain did needless work

**Fixed.** No answer was wrong. [What is left](STATE-42-a-takeover-needs-spare-cpu.md) is the replay itself.

**How it showed.** At half of capacity, answers were partial for 7 to 15 s more than promise 12 allows, and intake fell. The nodes' pulls were counted, and all six survivors profiled.

| cause | fix |
|---|---|
| A replay's pull was hedged after 0.4 s, as a live one is. On full cores most took longer, so a second replica sifted the same seconds of the log, and that was its leader. For 141 pulls there were 90 hedges | A replay's pull waits 1.6 s, or 1 s in an idle region. There were then 8 for 45 pulls |
| A reader passes over a replica that is 0.5 s late. When both were, each third turn went to the dead one, and added a hedge's wait to the lag | It skips a replica that the plan has down, unless the last answer was over 3 s behind |
| A node that thawed read the heartbeats that had queued in its pause. Some said that the publisher was late, so it woke standbys, which replayed 50 s of log | A node that has paused counts as late itself for 5 s, and so relieves nobody |

Each was seen to end by itself, in the counts and in its test. Their gains in partial answers were measured only [together](../runs/failover.md#with-the-needless-work-shed).

**Cost.** If a replay's message is lost, or its replica dies just then, the replay waits up to 1.2 s longer. It starts at the replica that the node's live ranges read, which has already answered.

**Tests.** `TestAReplayIsNotAskedOfTwoReplicasThatAreShortOfCPU` and `TestAReplicaThatIsDownIsAskedOnlyOnceTheOthersAreFarBehind` in internal/log/feed, and `TestAPassiveStandbyDoesNotWakeForLatenessThatEndedInItsPause` in internal/harness/sim.
