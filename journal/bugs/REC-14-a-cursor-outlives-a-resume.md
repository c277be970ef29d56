# REC-14: A cursor from a wrong time passes over a resumed region's publications

**How it showed.** A test on real nodes ran every clock a minute ahead, restored the east and resumed it. A cursor from before then passed over 8 of a cell's 12 new publications. [LOG-45](LOG-45-a-cursor-of-a-wrong-time-skips.md)'s fix didn't stop that.

**Cause.** A cursor was judged by zone terms, and a resumed region keeps its old ones.

**Fix.** A cursor also has, for each region, the range's term in the last step that it has passed. Those begin at another number in each life of a log. After a loss, it is refused if that term is gone, and a term that began since the loss lies behind it.
The gap's end can't tell: it spans the new publications too. Nor can the cursor's commit time, since steps fall on the same beats in both histories.

**Cost.** A sound cursor is refused if a lease moved twice within the gap, and only the second holder's steps were lost. A cursor of an earlier release gains the check with its next publication.

**If the lost holder's prices return** from old disks before the reader does, its term is known. The reader is then given what it passed over, by the fix of [REC-15](REC-15-prices-return-behind-a-cursor.md).

**Test.** `TestACursorIsRefusedIfAResumedRegionHasPublishedBehindIt` in internal/pricing/history.
