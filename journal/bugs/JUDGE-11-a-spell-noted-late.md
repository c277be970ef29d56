# JUDGE-11: A spell of wrong clocks was noted late

**Fixed, in the judge.** Seed 10004239 at c37cdd2e flagged a price that was made at 10.74 s and dated 9.25.

west-1 led the log with a clock 1.53 s slow, after a pause. While that was the only wrong clock, the log rightly refused three drafts of the price. At 10.69 west-2 woke from a pause of its own, 2.03 s slow,
so two clocks of three agreed within 500 ms, and the log took the next draft. That is outside the assumption that most of a region's clocks are right: see [JUDGE-1](JUDGE-1-dated-ahead-by-a-wrong-clock.md).

The judge has that rule, but a pause didn't tell it of the change, as the other faults of clocks do. It found the second wrong clock only at its next poll. A pause now tells it at the wake.

**Rejected:** counting a clock as wrong from the start of its pause. That would have excused seeds 309499 and 323989, which were real bugs.

**Cost.** None to the product: only its tests changed.

**Test.** `TestASpellBeginsAsTheSecondPausedMachineWakes`.
