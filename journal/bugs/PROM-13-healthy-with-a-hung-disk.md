# PROM-13: A node whose fsync had hung for 25 s was `healthy` and ready

**How it showed.** Status gave leave to restart another node, which would have left the logs without a majority.

**Cause.** A disk that hangs gives no error, and nothing timed it. See also [STATE-4](STATE-4-healthy-with-a-dead-disk.md).

**Fix.** A node times every write and sync of its files. From 10 s, and until 11 s after such a call has ended, it reports `disk_stalled_ms`, its `/readyz` fails, and its region is degraded.

**Cost.** Two short locks for each write or sync.

**What is left.** A hang goes unseen for its first 5 s, or 10 s while other syncs end, as beside a large file: `TestADiskOnWhichNoSyncEndsShowsSooner`.
A shorter limit was not tried. A shared disk can stall every node for seconds, and a load balancer would then drop them all. `TestADiskThatHangsShowsWithinAFailover` is marked.

**Tests.** `TestARegionIsNotHealthyWhileANodesFsyncHangs`, `TestADiskThatHangsShowsUntilItHasKeptUpForAWhile` and `TestANodeThatAnswersAndIsOfNoUseIsNotHealthy`.
