# ROW-20: Cells that ever existed were charged to nobody

**How it showed.** By reading, and then in a script. A cell's totals stay for good, on disk and with 2 bytes in memory. A client that kept changing cells could add a budget's worth every 25 minutes, until everyone was refused.

**Cause.** Every charge ended when the events left the windows.

**Fix.** [The survey](SEC-7-budgets-blame-the-wrong-client.md) has a sample of the cells that were ever seen, and the log keeps it. The client that first sends a cell is charged for it for good,
in the budgets for [checkpoints](SEC-5-late-events-fill-disks.md) and for windows.

**Cost.** Up to 16 KB in each snapshot of a log. A client whose totals alone are its share is refused until the disks grow.
Cells from before this release, or before a rebuild, are charged only when they are next used.

**Test.** `TestCellsThatWereEverSeenStayCharged` in internal/log/shard.
