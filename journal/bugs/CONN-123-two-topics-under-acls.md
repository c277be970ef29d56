# CONN-123: Under ACLs a second topic's source got no partition

**Found** by the check of the connectors on a real broker.

**How it showed.** It ran on with a lag of 10, and no warning.

**Cause.** The group's leader skipped a topic that it might not describe.

**Fix.** Each member states its topic's partitions as it joins, and joins again when they grow. A group for each topic would have renamed what monitors watch, and left a shared --group broken.

**Cost.** Topics still share their rebalances, which are cooperative.

**Test.** The case "under ACLs" of `TestTheKafkaSourceCountsEachRecordOnceInNarrowCases`.
