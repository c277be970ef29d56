# LOG-36: abandoned nodes that went on handed nothing to an override from an empty disk

**How it showed.** `models/lineage.pml` failed with `DROPPED LINEAGES=2 ENTRIES=2 SWAPS=1`, and a script then showed the same. A node went on alone from an empty disk. The abandoned nodes, which had dropped it, went on too,
acknowledged 10 events in a cut, and restarted. They heard that node and set their logs aside, before the rebuild or after it. The events counted in neither region, and status named nothing.

**Cause.** The fix of [LOG-31](LOG-31-abandoned-nodes-elect-a-second-leader.md) knew an override by its fork, and one from an empty disk has none.

**Fix.** `owes` in internal/log/quorum/heir.go asks for no fork. A replica hands over to any log that has been overridden and that it would give way to.

**Cost.** With no fork, nothing tells an old disk that went on from one that didn't. So each keeps what the twin has not confirmed until that log has been rebuilt and has a leader, and status names two histories meanwhile.
If such a disk returns in a restart of the whole region, the log waits for an operator. Events that the command gave up may count after all.

**Test.** `TestAbandonedNodesHandOverToAnOverrideFromAnEmptyDisk` in internal/log/shard, and the model with those settings.

**Since then** [admission](../lives.md) has replaced this repair. The tests are now `TestAbandonedNodesThatWentOnKeepTheirLogBesideAFurtherOverride`.
