# REC-55: test/promises excused a jump with no new owner

A review of the judges' excuses found it. `price_jump` set four rules aside for every cell, often until the scenario ended.

**Fix.** `price_jump` and `epoch_order` now cover only two prices of different terms, so a failover between nodes excuses nothing. Within one term each rule has another name, such as `previous_in_term`, which they don't set aside.
`fall_under_caps` no longer covers rises. `clocks_partial` lets an old answer pass for whole only at a node whose own clock has been behind.

**What is left.** While it is granted, any change of term will do, such as a zone's move. For answers that are wrongly partial, `clocks_partial` still lasts for most of a scenario, which is shorter than a doubt may be.

**Cost.** None to the product: only its tests changed.

**Test.** The scenarios themselves. [Few were run again](../varied-use.md#the-runs).
