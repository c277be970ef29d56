# LEAD-104: `compare` always fails if `--history` is 0s or 1s

**Fixed.** Found at 263c8dce, by a test of earlier leads.

**How it shows.** It exited with 1 on equal, idle regions.

**Cause.** It needs one window for three reads in turn, and such a cluster keeps none for that long.

**Fix.** If the windows have expired and the history is under 5 s, it compares the totals alone, and says so.

**Cost.** None.

**Test.** `TestOnlyAShortHistoryExcusesTheWindows`.
