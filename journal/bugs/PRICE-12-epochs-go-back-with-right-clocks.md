# PRICE-12: Epochs after takeovers and overrides can go back with right clocks

**Open.** Found at 03d6772.

**How it shows.** After one takeover under a clock that was ahead, later pairs of takeovers are not ordered by time. Of two overrides an hour apart, the later has the lower epoch one time in 23. And the 256th override of a log overflows into the zone's term.

**Cause.** Terms are dated by the time of day, which an earlier term can be ahead of. `termFloor` in internal/ownership/lease takes that time modulo 23.3 hours, and has eight bits for the count.

**Tried.** Nothing yet.

**To try.** In a cut the regions alone can't order them, but the operator can: let a takeover print its term, and take a floor. With the link up, the twin can tell the highest term. Refuse the 256th override.

**Shown by** `TestTakeoversAreInOrderOnceTheClocksAreRightAgain` in internal/harness/sim; `TestOverridesAreInOrderByRightClocks` and `TestTheRangeTermStaysOutOfTheZoneTerm` in internal/ownership/lease.
