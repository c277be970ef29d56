# PROM-101: An area's read misses surges, and lists cells from outside

**How it showed.** The outside recorder of a whole cluster met it with no fault. About 5% of reads missed a surging cell, where a rule covered part of a range.

**Cause.** A step stores its quotes in groups, by zone term, policy, cap and receipt. The holder searched the parsed list as if it were sorted.

**Fix.** A step's lists are `board.Quotes`, which `Step.Parse` puts in order of cell, with one quote for each.

**Cost.** A sort at each parse of a step with several groups.

**Tests.** `TestASurveyFindsEachCellOfAStepOfTwoGroups` in internal/pricing/publisher.
