# STATE-101: Busy pings took all the room for windows

**Found by** a check of the window state on real nodes, at 263c8dce. One client held 92% of the store, and another was refused.

**Cause.** The survey charged once for each driver, and a range keeps an entry for each driver in each cell.

**Fix.** The survey samples by driver and cell. Pings in checkpoints are still charged once in 15 s, which is STATE-105's kind.

**Cost.** A driver is charged for each cell that it pings in.

**Test.** `TestADriverIsChargedForEachCellThatItPingsIn` in internal/admission/budget, which charged 19 kB for 16 MB without the fix. The script on real nodes holds.
