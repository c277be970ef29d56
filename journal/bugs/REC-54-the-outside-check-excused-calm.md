# REC-54: The outside check excused things in calm

A review of the judges' excuses found it.

**Fix.** `lift_refused` needs a cap that only the other region has taken, and that may not have crossed. `zone_changes_region` and `reaffirmed` need a fault in which a takeover may happen, and the second ends 5 s after it.

**What is left.** `neighbours_in_fault` and `drop_lacks_neighbours` are as wide as they were, in both judges. Neither judge sees when an owner heard its neighbours.

**Cost.** None to the product: only its tests changed.

**Test.** CI's run of test/outside applies the rules. No doctored record was added for them.
