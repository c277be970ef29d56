# SEC-7: The budgets for cells and windows blame the wrong client

**Open.** Found at 03d6772.

**How it shows.** A client that keeps its cells alive gets a new share every 25 minutes. A client whose events are dear gets one whose events are many and cheap refused, and status names the innocent one.

**Cause.** Charges for cells end after 25 minutes though the cell stays, and an event for a known cell is free. The windows are divided by the number of events alone.

**Tried.** Nothing yet.

**To try.** Charge windows by distinct pairs of cell and actor. Give the cells that nobody is charged for to the clients that have lately touched them.

**Shown by** `TestCellsThatAreKeptAliveStayCharged` in internal/log/shard. It covers the cells, and not the windows.
