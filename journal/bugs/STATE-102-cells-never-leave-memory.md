# STATE-102: Cells with no rider or driver never left a publisher's memory

**Found by** a check of the window state on real nodes, at 263c8dce. 160,000 cells with one trip each stayed in the store of cells, and another client was refused.

**Cause.** The publisher releases a slot only once it has settled it at 1.0, and a slot was reported only when its riders or drivers changed.

**Fix.** Every new slot is reported once (`cellTable.add`). That covers busy pings and very late events too. It costs one look at each new cell.

**Test.** `TestCellsWithNoRiderOrDriverLeaveAWatchedRange` in internal/state/window, which left 312 cells without the fix. The script on real nodes holds.
