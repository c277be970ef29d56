# PRICE-17: A cap doesn't bring down a price that has no rule to go by

**Open.** Found while [PRICE-3](PRICE-3-lowered-max-waits-for-smoothing.md) was checked.

**How it shows.** A policy first smooths a cell while a neighbour's range has no holder, and then the cell's own holder is one that has just started. Reads of the cell are refused until that range is back.
A cap is set meanwhile, and no drop is published, so the last that streams gave stays above it.

**Cause.** A cell that waits drops to a cap under its earlier rule, which a node that has just started doesn't know.

**Tried.** [The drop under the new policy](PRICE-17-no-drop-without-a-rule.patch), as for a lowered `max`, makes the drop. It has no `neighbours_target`, which `chaos` and test/outside rightly ask of every drop to a cap, so both would have to be weakened.

**To try.** Have the node index the earlier policy too, which the register keeps. That would also end the refusals.

**Shown by** `TestACapBringsDownAPriceThatHasNoRuleToGoBy` in internal/harness/sim.
