# PRICE-21: A drop to a cap can lack `neighbours_target`

It came with the fix of [PRICE-17](PRICE-17-no-drop-without-a-rule.md), where streams stayed above the cap, which was worse.

**How it showed.** `chaos` with seed 3437220142 reported `price_step` just after a rebuild: a price came down to a cap under a policy that smooths, and its inputs had no `neighbours_target`. The price was the cap's, and so right.

**Cause.** The cell had not heard its neighbours, and had no earlier rule to go by. The cap must bind within 2 s, and to wait for them could take any time.

**Fix.** A rebuilt range keeps the twin's rings until its own are complete, and the drop takes the neighbours' targets from those. No price is made from them. `chaos` allowed the drop for a while, and no longer does.

**Cost.** One more field of the checkpoint, and the memory of those rings for about a second.

**Beside a range that is down,** the cell no longer waits: it [borrows the twin's targets](PRICE-18-smoothing-begins-beside-a-range-that-is-down.md), so it needs no earlier rule, and its drop has every input.

**The last case** follows from PRICE-18. A neighbour's range is down in both regions, or in a cut, from before a cell is first smoothed until over 64 more policies have been stored, and the cell's holder restarts.
Nobody knows the neighbours' targets then, as [PRICE-18](PRICE-18-smoothing-begins-beside-a-range-that-is-down.md) shows, and the cell's earlier rule has left the register.
The drop is owed (P31). It now keeps the policy and the inputs of the price that it lowers, which [the archive](../policy-archive.md) has for as long as any price names it.
The cell's reads used to be refused, and now give that standing price as partial. A longer register would only have moved the number, and the cell's own target in place of its neighbours' would have been given to streams as whole.

**Tests.** `TestADropToACapHasEveryInputOfItsPolicy` and `TestADropToACapAfterARebuildHasTheNeighboursTargets` in internal/harness/sim. `TestADropToACapBesideARangeThatIsDownInBothRegionsHasEveryInput` has the last case.
