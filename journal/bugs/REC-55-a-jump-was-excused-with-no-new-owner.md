# REC-55: test/promises excused a jump with no new owner

A review of the judges' excuses found it. `price_jump` set four rules aside for every cell, often until the scenario ended.

**Fix.** `price_jump` and `epoch_order` now cover only two prices of different epochs. Within one epoch each rule has another name, such as `previous_in_epoch`, which they don't set aside.

**What is left.** While it is granted, any change of epoch will do, and not only that of the takeover. `clocks_partial` still lasts for most of a scenario.

**Cost.** None to the product: only its tests changed.

**Test.** The scenarios themselves. [Few were run again](../varied-use.md#the-runs).
