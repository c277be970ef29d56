# PRICE-21: A drop to a cap can lack `neighbours_target`

**Open.** It came with the fix of [PRICE-17](PRICE-17-no-drop-without-a-rule.md), where streams stayed above the cap, which was worse.

**How it shows.** `chaos` with seed 3437220142 reported `price_step` just after a rebuild: a price came down to a cap under a policy that smooths, and its inputs had no `neighbours_target`. The price was the cap's, and so right.

**Cause.** The cell has not heard its neighbours, and has no earlier rule to go by. The cap must bind within 2 s, and to wait for them could take any time.

**The judge.** `chaos` allows such a drop within 10 s of a wipe or an override. That is looser than it was, and should end with this bug. test/outside still reports one.

**To try.** After a rebuild, keep the neighbours' targets from the twin's checkpoint until the region's own have come. Nothing has been tried yet.

**Shown by** `TestADropToACapHasEveryInputOfItsPolicy` in internal/harness/sim.
