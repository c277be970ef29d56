# LOG-106: One follower's hung disk stops the leader's trimming

**Fixed.** Found at 263c8dce, by a test of the log on real processes.

**How it shows.** The leader's log grew until every send got `disk_full`.

**Cause.** A trim waited for any replica that answered and was behind.

**Fix.** It waits only for one that has saved something within 10 s, and gained on the log within 40 s. One that needs a snapshot has the time for that too.

**Cost.** A follower that is slower than the log is sent snapshots.

**Test.** `TestALogIsTrimmedPastAFollowerThatDoesNotGain`. The script that first showed it passes.
