# CONN-210: A lost product kept other products' ended surges in the sink's topic

**Found** by a later check of the connectors.

**How it showed.** After a restore that took back a product, a cell read 1.0 and its topic ended with 5.0.

**Cause.** The review read all products in one call, which the lost one made `invalid`.

**Fix.** Each product is reviewed apart. The lost product's own keys get 1.0, at version 0 of the cell's present epoch. See [CONN-205](CONN-205-sink-and-products.md) for the rest of that change, and its cost.

**Test.** `TestTheSinkFollowsProductsThroughARestore`.
