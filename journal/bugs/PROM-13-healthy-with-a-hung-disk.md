# PROM-13: A node whose fsync had hung for 25 s was `healthy` and ready

**How it showed.** Status gave leave to restart another node, which would have left the logs without a majority.

**Cause.** A disk that hangs gives no error, and nothing timed it. See also [STATE-4](STATE-4-healthy-with-a-dead-disk.md).

**Fix.** A node times every write and sync of its files. From 10 s, and until 11 s after such a call has ended, it reports `disk_stalled_ms`, its `/readyz` fails, and its region is degraded.

**Cost.** Two short locks for each write or sync.

**It then still took 5 s**, or 10 s while other syncs end, as beside a large file: `TestADiskOnWhichNoSyncEndsShowsSooner`.
That limit was for the load balancer's sake, which would drop every node when a shared disk stalls. So `/readyz` and the planner keep it, and status alone names the disk once no sync has ended for 2 s.
The cost is a degraded verdict in such a stall. `TestADiskThatHangsShowsWithinAFailover` fails without that.

**Tests.** `TestARegionIsNotHealthyWhileANodesFsyncHangs`, `TestADiskThatHangsShowsUntilItHasKeptUpForAWhile` and `TestANodeThatAnswersAndIsOfNoUseIsNotHealthy`.
