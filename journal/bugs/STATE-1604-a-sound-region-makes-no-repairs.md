# STATE-1604: A sound region made no repairs while its twin awaited a rebuild

**Fixed. Found by** a check of [STATE-38](STATE-38-lost-prices-stay-unsaved-in-a-dormant-life.md)'s fix, which caused it, on real processes.

**How it showed.** While the east awaited a rebuild, 8 of the west's 32 ranges had no standby 60 s after one of its five nodes died, and 23 after a second.

**Cause.** A move waited while the log of either region lacked entries. But only the region that lost them can have their last copy in a range.

**Fix.** The planner heeds its own region's loss alone. **Cost.** None. Moves still wait in a region that is dormant or has lost entries.

**Test.** The last case of `TestAMoveKeepsTheLastReplicaThatHasReadLostEntries` fails without the fix.
