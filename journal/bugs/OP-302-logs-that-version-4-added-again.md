# OP-302: Logs that version 4 added again block the old disks' rebuild

- **Found by** the check of the fixes to restores, on real processes.
- **Showed as** a rebuild that gave up, and 20 of 40 events that were never taken.
- **Cause.** Version 4 didn't record that an added log came after a restore, so the log superseded nothing.
- **Fix.** Such a log takes the date of log 0's last rebuild, if it is admitted and counted, its twin is a stranger from before then, and log 0 supersedes its own twin.
- **Cost.** None.
- **Test.** `TestALogThatVersion4AddedAgainSupersedesTheOneTakenBack`.

**Of the same kind.** `TestOldDisksGiveUpTheEventsOfALogThatARestoreTookBack` met a race once other changes had moved its timing. The old disks' log 0 started over just before the other region had founded the added log.
Log 0 then superseded nothing, so that log never opened. A twin that has started over now counts as superseded: `TestLogZeroStillSupersedesATwinThatHasStartedOver`.
