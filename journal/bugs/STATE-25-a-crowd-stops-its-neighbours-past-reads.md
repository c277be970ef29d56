# STATE-25: beside a crowded cell, past windows of quiet cells could not be read, and `compare` failed

**How it showed.** With 4 to 12 ranges, once one cell had taken about six million riders, `compare` gave up after 30 s on equal and healthy regions, and blamed a cut (P44).
No fault was needed. With 4 ranges, a read of a past window of 1,000 cells with one event each got 503 after 20 s. 03d6772 does the same. With 128 ranges `compare` passed.

**Cause.** A piece's block ends with the record that takes it to 4 KiB, so a crowd's megabytes are in one block with the cells before it. A read of one cell loaded the whole block
in which that cell is or would be, in every piece of the last 15 minutes. So each quiet cell near the crowd in its range's order read all of the crowd from disk.

**Fix.** `Reader.Pick` steps from one record's head to the next, and reads no body but that of the cell wanted. The same read now takes 59 ms, and `compare` 7 s.
More patience in `compare` was tried first, and did not help.

**Cost.** None. The format is unchanged.

**Test.** `TestACrowdIsNotReadForItsNeighbours` in internal/state/window/piece. `TestRoundTrip` checks what `Pick` finds.

**A larger crowd.** `compare` gave a node 5 s for a call, though a node may take 20 s to recount. The crowd itself took under 2 s here, and one several times as large would have outlasted that.
A read of windows now has 21 s, so a frozen node can cost that long if the others refuse too. `TestCompareWaitsForTheRecountOfACrowd` in internal/operator shows it.
