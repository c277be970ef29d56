# JUDGE-5: a holder that had missed its own step went on giving the price before

**How it showed.** In simulator seed 305423, with right clocks and a lease of 1 s. Clients were given 1.8 for 2.9 s after the date of the 1.9 that followed it, and `at_ms` gave 1.9 for that time (P34). The live answers were in order, and partial.

**Cause.** A holder learns that its step is committed from the leader, which says so once, or from the feed. If that word is lost and the feed is stuck, it has only the prices before.
It keeps its lease until a standby is fitter, which may take 3 s, and for good if there is none.

**Fix.** Each grant already counts the steps that the log has accepted. A holder gives no price of a range while that is more than it has, once the step in flight is a second old: see `missedItsStep` in internal/pricing/publisher.
No message or format changes.

**Cost.** Those reads wait or are refused until the feed moves or the lease does, where they got an old price. A step that the log has not accepted stops no read.
With the standby dead, the word lost and the feed stalled for 6 s, the range gave no price for 5.1 s, which is more than the 3 s that P28 has for a node that stalls. With a standby the longest gap was 0.5 s.
Slow disks, a cut, and the death of the holder or the leader led to no such refusal. One of over 600 seeds came to it, briefly.

**If the grants after a commit are lost too,** the holder still has the price before. But the log confirms no price that a step in flight has replaced, so no client gets it: `TestAHolderThatAlsoMissesItsGrantsHasNoReplacedPriceConfirmed`.

**Test.** `TestAHolderThatMissesItsOwnStepStopsGivingThePriceBefore` in internal/harness/sim.
`TestAHolderGoesOnGivingPricesThoughItsProposalsOrTheirAnswersAreLost` shows that a lost message alone stops no read.
