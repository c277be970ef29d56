# ORD-402: A suspended abandon struck a node that had rejoined

**Found by** a check of ORD-307's fix on real nodes. Ten acknowledged events were lost. 263c8dce, which has no guards, loses them too.

**Cause.** After a refusal the command took a new guard, and so gave the order against a state that the operator had never seen.

**Fix.** It keeps its first guard, and ends at a refusal.

**Cost.** After a refusal the operator must give the order again.

**Test.** `TestAnAbandonThatHasBegunEndsAtARestartAndSaysSo` in internal/operator.
