# PRICE-12: Epochs after takeovers and overrides can go back with right clocks

**Fixed.** Found at 03d6772.

**How it showed.** After one takeover under a clock that was ahead, later pairs of takeovers were not ordered by time. Of two overrides an hour apart, the later had the lower epoch one time in 23. And the 256th override of a log overflowed into the zone's term.

**Cause.** Terms were dated by the time of day. An override's range term took that modulo 23.3 hours, and no better use of a clock fits in 32 bits.

**Fix.** [Terms rise by counters](../terms.md). An overridden log is dormant until its twin admits it, which raises every zone above all that either log knows.
A second override that lacks the first one's life is refused, and rebuilt. A log that went on without most of its voters can't be resumed, so `region abandon --after` is gone. The 256th override is still refused.

**Cost.** An override of a minority gives no prices in a cut.

**Tests.** `TestTheTwinPutsTwoOverridesInOrder` and `TestTakeoversAreInOrderOnceTheClocksAreRightAgain` in internal/harness/sim,
`TestEachStrideClearsWhatTheTwinCanHaveUsedUnheard` and `TestTheRangeTermStaysOutOfTheZoneTerm` in internal/ownership/lease, and `TestThe256thOverrideIsRefused` in internal/log/shard.
