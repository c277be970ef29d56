# LOG-56: A rebuild beside two histories stops the region

**Fixed.** No event is lost, as the log is drained to the twin first.

**How it shows.** Two frozen nodes are abandoned, and wake. Their log goes on with no election, so the refused override on the third node doesn't give way.
Status names two histories, and says to settle those first. It also asks for a rebuild, on the override's account. `region rebuild` then empties the log that serves, and never begins to refill it.
The region takes no events until the third node has an empty disk. The rebuild then ends.

**Cause.** Nothing refuses a rebuild while there are two histories. The refill waits until every log is empty, and the override, which has only one disk, doesn't start over.

**Fix.** An override that the twin has refused gives way to an admitted leader of the log that it replaced, whether or not that was elected since. It keeps its files, like any replica that does. No rebuild is then needed for its sake.
And a log that is admitted refuses to drain or start over while it hears a leader of a later history. One that is refused still may, as when both sides are.

**Cost.** If one frozen leader wakes within 30 s beside a refused override, and its fellow never does, the override may give way to it. That fellow must then be abandoned again.

**Tests.** `TestARebuildBesideASecondHistoryLeavesTheRegionServing` in internal/harness/sim, which now empties no disk, and `TestALogThatServesIsNotEmptiedBesideAnOverride` in internal/log/shard. Both fail without the fix.
