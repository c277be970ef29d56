# CONN-507: One record's name stopped the source

**Found** by a check of the clients and connectors on real processes.

**How it showed.** A producer had the tag of more logs than the cluster, and the source exited at each start.

**Cause.** The refusal of a batch's source was fatal.

**Fix.** Its records are dead letters, in `send` too.

**Cost.** None.

**Test.** `TestSendsAdviceFinishesAFileAndCountsNothingTwice`.
