# JUDGE-1902: The judge misses a log that ran ahead

**Fixed.** Found by seed 619 of the simulator, at b66ecc81.

**How it showed.** A price was given 234 ms before its date, with a right `as_of_ms`. The judge allowed that seed's clocks 166 ms.

**Cause.** All three clocks of the region had been 90 s ahead, and its logs had followed them to 114.63 s. A takeover was accepted at 113.75 s, so two steps were dated by a log that was still ahead.
The judge's excuse `clocks_dates` is for that case. But it looked at the logs only when a new price was read, and the first read came at 114.77 s.

**Fix.** It also looks when a publication is proposed. The verdict is now what a read at that moment would have led to. The conditions stay: two of the region's clocks were wrong, and its log is over 250 ms ahead.
With that change, the seed passes at b66ecc81.
That excused every cell, so it was [narrowed to the publication and its region](../replaced-tests.md#clocks_dates-by-publication-and-region).

The product can't do otherwise, short of giving no price: a step is dated after its commit, and a log's time never goes back.

**Cost.** None.

**Test.** `TestTheJudgeSeesALogRunAheadThoughNobodyReadsThePriceThatItDates`, which fails without the fix.
