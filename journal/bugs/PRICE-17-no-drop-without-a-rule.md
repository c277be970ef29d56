# PRICE-17: A cap didn't bring down a price that had no rule to go by

Found while [PRICE-3](PRICE-3-lowered-max-waits-for-smoothing.md) was checked.

**How it showed.** A policy first smoothed a cell while a neighbour's range had no holder, and then the cell's own holder was one that had just started. Reads of the cell were refused until that range was back.
A cap was set meanwhile, and no drop was published, so the last that streams gave stayed above it.

**Cause.** A cell that waits goes by its earlier rule, and a node knew only the policies that it had seen in force.

**Fix.** The register keeps earlier policies, and a node that lacks one indexes it from there (`books.recall`). It then prices as a holder that had run all along: reads are answered, and a cap drops the price under the earlier rule.

The rule can't be recalled if over 64 policies, or 1 MiB of them, have smoothed the cell since that range went down. Nor is it for a range whose rings a rebuild has emptied, since its prices have left it behind.
Reads are then refused as before, but the drop is made all the same, under the latest policy and with no `neighbours_target`, as for a lowered `max`. The judge in test/outside was not changed, and would report such a drop.
`chaos` did report one, as `price_step`, just after a rebuild (seed 3437220142). That is [PRICE-21](PRICE-21-drop-to-a-cap-lacks-an-input.md).

The first fix noted that in memory alone. So a region that restarted just after its rebuild took the empty rings for a first wait, and published by a rule from before any smoothing, however old.
The rings now keep what the twin's had reached (`Rings.Reached`), in one more field of the checkpoint.

**Cost.** A node that starts during such a wait compiles the earlier policies' targets once, in its publisher's tick.

**Tests**, in the simulator: `TestACapBringsDownAPriceThatHasNoRuleToGoBy`, `TestACellBesideARangeThatIsDownKeepsItsRuleAtAHolderThatHasJustStarted` and `TestARebuiltRegionThatRestartsRecallsNoRuleThatItsPricesHaveLeft`.
