# AUD-3: An epoch goes back after a takeover that the witness didn't hear of

**Open.** Found at 03d6772.

**How it shows.** The west can't reach the witness, the east dies, and the operator truthfully orders a takeover. The east returns behind a cut, and prices again under its old epoch.

**Cause.** The witness supports the east on the west's old record. The simulated operator restarts the witness after every takeover, so no seed meets it.

**Tried.** Nothing yet.

**To try.** Support a restarted region only if its twin was heard after it fell silent, or fell silent with it. [witness.md](../witness.md) has what that costs.

**Shown by** `TestATruthfulTakeoverKeepsEpochsInOrder` in internal/harness/sim.
