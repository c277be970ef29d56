# PRICE-5: One policy of 7 KB stalled log shard 0 for minutes

**How it showed.** A policy had 16 targets of lists that were nested 190 deep, within every limit. Reads in the other region were partial for 140 s.

**Cause.** CEL's type check is far worse than linear in that nesting. The log's leader compiled the policy in its own actor, at every repeat of the order, and each node again at every change of a cap.

**Fix.** A new target is parsed first, and refused if lists, maps or `type()` are nested over 3 deep. Only the node that takes the request compiles it, and the leader nothing. A node keeps its compiled targets when caps change.
Of 30 hostile targets, the slowest that is still taken compiled in 21 ms, and the slowest to be refused took 125 ms.

**Cost.** Such targets are `invalid`. One that is already stored is still priced by, and takes its time once at each node's start.

**Tests.** `TestATargetIsQuickToCompileOrToRefuse`, `TestTheLeaderCompilesNoTarget`, `TestACapHasNoTargetCompiledAgain` and `TestAPolicyThatCostsTooMuchIsRefusedButStillPricedBy` in internal/settings.
