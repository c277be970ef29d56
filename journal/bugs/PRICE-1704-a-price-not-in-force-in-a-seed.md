# PRICE-1704: A read gives a price that the history doesn't have in force

**Fixed.** Found by seed 17010230 of the simulator, at 1b2352d8. It was one of 300 fresh seeds.

**How it showed.** The judge said "not in force at its last read". Version 9 was given 263 ms after the date of version 10, which was proposed 401 ms after that date. The east's clocks were all right, and so was the read's `as_of_ms`.
That had seemed to be 11 s old, but the judge prints the first read's.

**Cause.** The west had started with its clocks an hour slow, and its objection to the east's counts for five minutes. A log then goes by the time that the twin last agreed with, carried on by Uptime.
The leader's Uptime ran 2% slow, so its log fell behind by 20 ms a second. A step is dated by its commit time, and voters' clocks that are up to 500 ms ahead of that count as its support.

**Fix**, in log/shard/time.go. A log follows its own clocks while they are within 500 ms of the agreed time. Beyond that it is held as before, but accepts no step of prices while it is over 500 ms past the twin's time too.

**Options that were not taken.**

- The first half alone was tried. Voters whose clocks are 100 ms slower than the leader's still supported a log that was held back, and a date was 488 ms early.
- Less room for support in dissent.go would leave dates 250 ms early, and stop prices sooner.
- To give the agreed time the twin's own slack would let clocks that creep carry a log 4 s ahead, past `timing.Ahead`.

**Cost.** Clocks that creep ahead can carry a log 2.5 s past the twin's, where it was 2 s. A log of five voters now moves no price while three of their clocks are ahead and the twin's are slow.

**Test.** `TestNoPriceIsDatedByAnUptimeThatTrailsRightClocks`, which fails without the fix. With the fix applied to 1b2352d8, the seed passes and that log stays level, though its later faults then differ. No run on real processes has shown the bug.
