# PRICE-1704: A read gives a price that the history doesn't have in force

**Open.** Found by seed 17010230 of the simulator, at 1b2352d8.

**How it shows.** The judge says "not in force at its last read". Version 9 was given 263 ms after the date of version 10, with an `as_of_ms` from 11 s before. It was one of 300 fresh seeds.

**Cause.** Not traced, so the fault may be the judge's. The seed passes at e95786a0, with no fix aimed at it.

**Test.** `TestStormsThatOnceFailed` in internal/harness/sim is marked, and shows it only by chance.
