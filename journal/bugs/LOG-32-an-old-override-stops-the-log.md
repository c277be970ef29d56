# LOG-32: A disk from a forgotten override stops the log at the next restart

**Open.** It came with the last fix of [LOG-21](LOG-21-left-over-override-waits-for-ever.md), which lost acknowledged events in silence and so was the worse bug.

**How it shows.** The first reproduction of LOG-9 passed at cd4a5653, and fails at 5664e268. The old disk returns, and another node restarts. No log is deleted, but the region then has no leader,
and 10 events that it acknowledged in a cut don't reach the twin. Status says that it is unavailable, and names both histories. With that node started on an empty directory, the region was healthy within 5 s and the twin counted all 10.

**Cause.** Such a disk used to set its log aside and rejoin (`outlivedBy` in internal/log/quorum/rivals.go). It now waits for an operator, as it may have the only copy of what it acknowledged. So the log has two voters of three.

**To try.** Nothing has been tried. Let it give way if it has acknowledged nothing that the twin has not confirmed, as in that reproduction. Or let it hand those events to the twin first, as a superseded log does.

**Shown by** `TestALogOutlastsARestartBesideAnOldDiskFromAnOverride` in internal/log/shard.
