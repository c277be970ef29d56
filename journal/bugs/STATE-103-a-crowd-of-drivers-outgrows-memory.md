# STATE-103: A crowd of drivers took a node past its memory

**Found by** a check of the window state on real nodes, at 263c8dce. With 16 million drivers in one cell, nodes with `--memory 1536MiB` held 1.9 GiB.

**Cause.** A range rebuilt its table of drivers whole, 1.6 times as large, beside the old one. The budgets saw only the old size. The rebuild that drops expired pings could grow it as much, with no event at all.

**Fix.** A table of 2 MB is split in 64 parts, which are rebuilt one at a time. Splitting alone isn't enough: even parts fill at the same moment, so the whole would still grow by 60% between two reports. So each part is rebuilt to another fullness, from 50 to 70%. A rebuild for expiry never grows a part.
The other tables were read for the same mistake: the roster has parts, the regulars stop at 8 MB, and the index of cells is within the 512 bytes that a cell is charged.

**Cost.** One more hash for each ping, and crowded tables are rebuilt more often. It wasn't measured. A range that has had a crowd keeps its 64 parts until it is loaded again, at 16 KiB or more for each that has a driver.

**Test.** `TestACrowdOfDriversTakesMemoryInSmallSteps` in internal/state/window, where memory leapt from 38 to 61 MB without the fix. The script on real nodes holds.
