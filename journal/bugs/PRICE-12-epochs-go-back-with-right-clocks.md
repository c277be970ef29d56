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

**Why no fix fits an epoch.** With right clocks the obstacle is that a range's term has 32 bits. An override picks its first term from its disk and its clock alone, and can't tell whether that clock is right.

1. Whatever the clock reads, it must clear every term that the lost entries may have given out (P23). They may span any time, so it steps over all that a log can use between two overrides. Call that N; it is about 2^24.
2. Let one side of a parted log be overridden at a time T, and once more a minute later. By 1, its terms are then N beyond what an override at T gives.
3. The other side is overridden a minute after that, and knows of neither. Its term must be higher still, and it has only its clock to show that the others may have happened.

So on one and the same disk, the term that an override picks must rise by N every two minutes. That uses up 32 bits in under nine hours, and in three months if N were only 65,536.

The other 32 bits are the zone's term. To raise that by the clock would take zones back from a twin that had taken them over unheard. A wider epoch would do, and would change the API.

**Considered.** To let the time carry into the count would order just two overrides that know of equally many. It gives an override each 23 hours away, or at one term a second each 97 days.
That is slower than a log uses terms after a restart, so two overrides minutes apart would share epochs, which is worse than their order.

**Tests.** `TestATermThatTheOperatorCarriesOrdersTwoTakeovers` and `TestTakeoversAreInOrderOnceTheClocksAreRightAgain` in internal/harness/sim, `TestATakeoverGoesBeyondTheTermThatItIsGiven` and `TestOperatorCanAbandonThatReplica` in test,
`TestTheTwinPutsTwoOverridesInOrder`, `TestATermThatTheOperatorCarriesOrdersTwoOverrides` and `TestThe256thOverrideIsRefused` in internal/log/shard, and `TestTheRangeTermStaysOutOfTheZoneTerm` in internal/ownership/lease.
`TestOverridesAreInOrderByRightClocks` shows what is left.
