# PRICE-3: A lowered `max` was not obeyed while smoothing waited

**How it showed.** A policy lowered `max` and also first smoothed a cell, while some range had no holder. The cell stayed above the new `max` until that range had one.

**Cause.** A cell that waits for its neighbours kept the whole of its old rule.

**Fix.** It still moves by the old rule, but not beyond the new `max`, and a price above that drops to it at once (`approachUnsmoothed`).
The drop names the new policy, since only that explains it. Its `inputs` have no `neighbours_target`, which nobody knows yet and which has no part in it.

**Cost.** Whoever works prices out again must allow for that. `chaos` and test/outside do, for a drop to exactly the named rule's `max` and for nothing else.

**Test.** `TestALoweredMaxDoesNotWaitForSmoothing` in the simulator.
