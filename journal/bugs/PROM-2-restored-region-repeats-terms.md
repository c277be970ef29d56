# PROM-2: A restored region repeats its terms, so one later disk corrupts it

**Open.** Found at 03d6772.

**How it shows.** Both regions are restored as the guide says. Later one node starts on its disk from between the backup and the restore. It is taken as a voter. Reads count more than was ever sent, and are not partial. In one run it came to lead a log, and status blamed the sound region.

**Cause.** The restart after the backup and the restore hold the same unanimous election, and so get the same term. Two histories then have the same terms and indexes, and their logs and checkpoints seem to match.

**Tried.** One more restart after the restore gives the log another term, and the test then no longer shows the bug. But it runs for 37 s in place of 0.04, so a new term alone may leave the replicas busy with each other. That was not looked into.

**To try.** Give each unanimous election a term that can't recur, and refuse a checkpoint whose position is not in the log's own history.

**Shown by** `TestADiskFromBeforeARestoreIsNotTakenForTheLog` in internal/log/shard. On real processes, the scenario `stray_disk_after_restore` of test/promises.
