# KNOWN-101: `region rebuild` empties a region, and then says that it won't

**Fixed.** Found at 263c8dce, while reproducing REC-6 on real processes.

**How it shows.** Each region had lost events. The command emptied and refilled the west, and then failed with "this would drop the last copy", as if it had done nothing.

**Cause.** It made that check at every poll, with one wording.

**Fix.** Once the rebuild has begun, the failure says that the region has been emptied, and that its twin has lost data too. It costs nothing. Keeping the events that only the emptied region held is REC-6's matter, and not this fix's.

**Test.** `TestARebuildThatFailsSaysWhetherItHasEmptiedTheRegion` in internal/operator.
