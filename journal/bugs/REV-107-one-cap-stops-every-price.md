# REV-107: One cap that couldn't be parsed stopped every price

**Found** by a review of the code, at 263c8dce.

**How it showed.** On records made by hand, a cap for a product that the catalog lacked left the node with no `Book`.

**Cause.** Indexing the register gave up at the first unknown product.

**Fix.** Such a rule or cap matches no cell, and status names the product. See [LEAD-101](LEAD-101-an-old-cap-stops-every-price.md) for the rest of that change, and its cost.

**Test.** `TestACapForALostProductMatchesNoCellAndIsNamed`.
