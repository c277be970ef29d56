# PRICE-12: Epochs after takeovers and overrides can go back with right clocks

**Open.** Found at 03d6772, and fixed but for two overrides in one cut with no `--after`.

**How it showed.** After one takeover under a clock that was ahead, later pairs of takeovers were not ordered by time. Of two overrides an hour apart, the later had the lower epoch one time in 23. And the 256th override of a log overflowed into the zone's term.

**Cause.** Terms are dated by the time of day, which an earlier term can be ahead of. `TermFloor` in internal/ownership/lease takes that time modulo 23.3 hours, and has eight bits for the count.

**Fix.**

- `region takeover` and `region abandon` each print their term, and take one to go beyond with `--after`.
- Each log notes by how much the zones' terms are ahead of its time, and tells its twin. A takeover adds the lesser of the two leads to the time, so right clocks order takeovers again at once.
  No rule on the table and the clock alone could: it must give the clock's own term from some moment on, and more than the table's until then, which leaves it no terms to count with.
- Each log records where its twin's terms began after its last override, and says so in every greeting. A log that hears of higher terms than its own counts the overrides that it has lost, before it publishes.
- The 256th override is refused. A log that gets there with no order grants no lease, and so gives no price.

**Cost.** A log that waits for a 256th override needs its missing nodes, or a rebuild from empty disks. From cluster version 3, one more field in an order and four in `Pairing`; and one in an outcome.

**What is left.** Two overrides that know nothing of each other, with no `--after`, if the twin missed the first or the region publishes before it hears the twin. In a cut that takes `region resume` or the witness as well.
With wrong clocks that has no fix, by the argument of [ROW-6](ROW-6-takeovers-with-wrong-clocks.md), which also covers takeovers whose regions were parted before both had right clocks again.

With right clocks the obstacle is the size of an epoch. The second override must clear whatever was given out since the disks were parted, which it can know only as a time, and a range's term has 32 bits.
Those must also hold the count, which clears lost terms whatever the clock reads. Two ways were weighed:

- To let the time carry into the count gives an override each 23 hours away, or at one term a second each 97 days. That is slower than a log uses terms after a restart, so two overrides minutes apart would share epochs, which is worse than their order. It would still miss a second override that knows of fewer than the first.
- To raise the zone's term by the clock, where there is room, would take zones back from a twin that had taken them over unheard.

A wider epoch would do, and would change the API.

**Tests.** `TestATermThatTheOperatorCarriesOrdersTwoTakeovers` and `TestTakeoversAreInOrderOnceTheClocksAreRightAgain` in internal/harness/sim, `TestATakeoverGoesBeyondTheTermThatItIsGiven` and `TestOperatorCanAbandonThatReplica` in test,
`TestTheTwinPutsTwoOverridesInOrder`, `TestATermThatTheOperatorCarriesOrdersTwoOverrides` and `TestThe256thOverrideIsRefused` in internal/log/shard, and `TestTheRangeTermStaysOutOfTheZoneTerm` in internal/ownership/lease.
`TestOverridesAreInOrderByRightClocks` shows what is left.
