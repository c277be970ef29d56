# STATE-31: `region abandon` said only "deadline exceeded"

**How it showed.** Four of a region's five nodes were abandoned, and one log was wholly on them. The other logs went on, but the command exited with nothing more than "context deadline exceeded" (P49).

**Cause.** The order is finished once every log has carried it out, and that log had no replica to do so. The command passed on the call's error. Status did give the next step.

**Fix.** When the call fails, the command names the logs that have no leader, says what such a log needs, and points to status. It still waits out its time limit and exits with 1, since the region can't serve without that log.

**Cost.** None.

**Test.** `TestAnAbandonThatCannotFinishNamesTheLogsThatHaveNoLeader` in internal/operator.
