# PRICE-12: Epochs after takeovers and overrides can go back with right clocks

**Open.** Found at 03d6772, and fixed in part.

**How it showed.** After one takeover under a clock that was ahead, later pairs of takeovers were not ordered by time. Of two overrides an hour apart, the later had the lower epoch one time in 23. And the 256th override of a log overflowed into the zone's term.

**Cause.** Terms are dated by the time of day, which an earlier term can be ahead of. `TermFloor` in internal/ownership/lease takes that time modulo 23.3 hours, and has eight bits for the count.

**Fix.**

- A takeover returns its term, and takes one to go beyond: `region takeover --after`. The leader merges that into the zone table in the same entry, so the log has no new field.
- Each log records where its twin's terms began after its last override, and says so in every greeting. A log that hears of higher terms than its own counts the overrides that it has lost, before it publishes.
- The 256th override is refused. A log that gets there with no order grants no lease, and so gives no price.

**Cost.** A log that waits for a 256th override needs its missing nodes, or a rebuild from empty disks. From cluster version 3, one more field in an order and two in `Pairing`; and one in an outcome.

**What is left.** Two takeovers with no `--after`, and two overrides that know nothing of each other, if the twin missed the first or the region publishes before it hears the twin.
Let both regions be down in a cut. In one run the west starts, takes over and dies, and then the east does the same; in the other the east goes first. Each sees the same in both runs, but for its clock, and so picks the same term.
To wait for contact would undo promise 6 and the purpose of both orders. A clock can't do it for overrides: the 32 bits of a range's term must hold the count, which clears lost terms whatever the clock reads, and room for the terms themselves.
`region abandon` could carry a term as `takeover` does. That has not been tried.

**Tests.** `TestATermThatTheOperatorCarriesOrdersTwoTakeovers` in internal/harness/sim, `TestATakeoverGoesBeyondTheTermThatItIsGiven` in test, `TestTheTwinPutsTwoOverridesInOrder` and `TestThe256thOverrideIsRefused` in internal/log/shard, and `TestTheRangeTermStaysOutOfTheZoneTerm` in internal/ownership/lease.
`TestTakeoversAreInOrderOnceTheClocksAreRightAgain` and `TestOverridesAreInOrderByRightClocks` show what is left.
