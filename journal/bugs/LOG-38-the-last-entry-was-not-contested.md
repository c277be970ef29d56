# LOG-38: the last entry of abandoned nodes was not contested

**How it showed.** In a scripted test. Abandoned nodes that had gone on lost power just after their first entry since the override. They handed its events over, but the survivor's log recorded no contested times.
A range that had read that entry would have counted its events twice, if the survivor's log had the same commit time.

**Cause.** A bequest ([LOG-31](LOG-31-abandoned-nodes-elect-a-second-leader.md)) gave the commit time of the last entry that was applied. A disk is the last to hear of a commit, so after a restart that was one from before the override.

**Fix.** It gives the latest of the entries that it reads, as it does their events (`fillBequest` in internal/log/shard/bequest.go).

**Cost.** An entry that was never committed counts too, so the two logs may be taken to have run at once, with all that this costs, though no range had read it.

**Test.** `TestTheLastEntryOfAbandonedNodesIsContestedToo` in internal/log/shard.

**Since then** [admission](../lives.md) has replaced this repair. The tests are now `TestAbandonedNodesThatReturnAcknowledgeNothingAndJoinTheAdmittedLog`.
