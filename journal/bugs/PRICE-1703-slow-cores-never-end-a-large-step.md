# PRICE-1703: On very slow cores, a large step is not published

**Open.** Found by [the test of limits](../runs/prices-and-streams.md#the-limits) under the race detector.

**How it shows.** 10,001 cells of one range move at once by the largest target. None had a new price after three minutes. Without the detector they took 3.5 s, and under it 1,500 cells get their prices.

**Cause.** Not traced. Probably a draft looks at every changed cell, and the log refuses one that took too long.

**Tried.** No fix.

**Test.** `TestOnSlowCoresARangePricesManyCellsByTheLargestTarget` fails unless a price comes within a minute. It goes by the clock, so CI skips it:

    TWINSURGE_LOADS=1 go test -race ./test -run OnSlowCores -v
