# PROM-13: Status says `healthy` while a node's fsync hangs

**Open.** Found at 03d6772.

**How it shows.** A node has stored nothing for 25 s, and its region is healthy. The runbook takes that as leave to restart another, which would leave the logs without a majority.

**Cause.** Status doesn't look at how far a log's follower is behind its leader. STATE-4 is of the same family.

**Tried.** Nothing yet.

**To try.** Degrade the verdict when a replica has stored nothing for some seconds while its log went on.

**Shown by** `TestARegionIsNotHealthyWhileANodesFsyncHangs` in test. On real processes, the scenario `slow_disk` of test/promises.
