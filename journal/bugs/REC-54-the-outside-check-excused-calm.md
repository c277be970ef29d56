# REC-54: The outside check excused things in calm

A review of the judges' excuses found it.

**Fix.** `lift_refused` needs a cap that only the other region has taken, and that may not have crossed. `zone_changes_region` and `reaffirmed` need a fault in which a takeover may happen, and the second ends 5 s after it.

In both judges, `drop_lacks_neighbours` needs a fault, or a policy that didn't smooth the cell, in the 5 s before the drop.
`neighbours_in_fault` is left for a lost region and for wrong clocks. In other faults a neighbour's last target stands, so the judges recount every target that it may have had since just before the fault.

**What is left.** Neither judge sees when an owner heard its neighbours, so those bounds widen as a fault goes on. With a witness, `chaos` takes every round that may stop a log for a lost region.

**Cost.** None to the product: only its tests changed.

**Test.** CI's run of test/outside applies the rules. No doctored record was added for them. `chaos` has `TestADropMayLackItsNeighboursOnlyBeforeTheyAreHeard`, and "so is one in a fault" in `TestEachCheckOfCapsAndPolicyCanFail`.
