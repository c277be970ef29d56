# PRICE-704: A price is given for too long after the next one's date

**Fixed.** Found by seed 1041002258 of the simulator, at 83e9d0eb. It replays at 503877a2.

**How it showed.** A holder gave version 10 at 14.028 s, and the history has version 11 in force from 13.250 s. The judge allows 750 ms. The read's `as_of_ms` was right.

**Cause.** The log had two voters, and one's clock went back by 3 s, which stopped the log's time. A committed step then comes into force by Uptime. But that was counted from the holder's latest draft, so each further step of the range began the wait afresh.

**Fix.** Each committed step keeps its own deadline, counted from its own draft (`publisher/schedule.go`). With that change alone, the seed passes at 503877a2.

**Cost.** None.

**Test.** `TestAnOutgoingPriceEndsThoughTimeStandsStillAndAnotherStepIsDrafted` in internal/pricing/publisher, which fails with the old rule. Two scripts for the simulator passed without the fix, and were dropped.
