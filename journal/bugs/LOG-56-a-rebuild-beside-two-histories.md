# LOG-56: A rebuild beside two histories stops the region

**Open.** No event is lost, as the log is drained to the twin first.

**How it shows.** Two frozen nodes are abandoned, and wake. Their log goes on with no election, so the refused override on the third node doesn't give way.
Status names two histories, and says to settle those first. It also asks for a rebuild, on the override's account. `region rebuild` then empties the log that serves, and never begins to refill it.
The region takes no events until the third node has an empty disk. The rebuild then ends.

**Cause.** Nothing refuses a rebuild while there are two histories. The refill waits until every log is empty, and the override, which has only one disk, doesn't start over.

**Not tried.** A refusal in that state. It must still allow the rebuild that follows when both sides are refused.

**Shown by** `TestARebuildBesideASecondHistoryLeavesTheRegionServing` in internal/harness/sim.
