# ORD-701: A takeover by a region that ran ahead never ends

**Fixed.** Found by seed 41005754 of the simulator, at 83e9d0eb. It replays at 503877a2.

**How it showed.** The east's log had followed clocks that were an hour ahead. Once those were right, each `region takeover` timed out with "not every log shard has finished". A resume did too.

**Cause.** The log obeyed the order, which is done only once its time has moved on and the holders publish. A log that is ahead lets nobody publish. So it took the twin's zones, and priced none.

**Fix.** Such a log refuses both orders, and says why, as it did a rebuild of its twin. The simulated operator then starts the twin, if the log is truly 100 s ahead or more. For less it waits, as before.

**Cost.** The order must be given again once the log's time has come.

**Test.** `TestARegionThatRanAheadRefusesATakeoverAndAResume` in internal/harness/sim. Without the fix both orders time out.
