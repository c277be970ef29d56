# JUDGE-2: prices made after an override in a cut, with a slow clock, are dropped from the history

**Open.** Found when the simulator's seeds began to hold the history to what clients were given: 1 of 1,000 showed it.

**How it shows.** As in [LOG-3](LOG-3-override-with-a-slow-clock.md), a replica that was behind goes on alone in a cut, with a slow clock. On the witness's word it prices again.
After the heal and the rebuild that status asks for, those publications are in neither history, though no disk that held them was lost (P34). The events are kept.

**Cause**, inferred from LOG-3's. The steps have commit times that the twin had already passed. Events of that kind are shipped again before the rebuild, and steps are not.

**Ideas, neither of which has been tried.** The witness says how far the log had reached, so an overridden log could stay muted until its time is past that. That leaves `region resume`, and what the twin heard after the witness last did.
Or ship such steps again for the history alone, under new commit times; answers that the twin has called final would then change.

**The simulator** excuses a publication that is dated before its region gave up data, and so these too.

**Shown by** `TestPricesMadeAfterAnOverrideWithASlowClockStayInTheHistory` in internal/harness/sim.
