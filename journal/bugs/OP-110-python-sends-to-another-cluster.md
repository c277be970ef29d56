# OP-110: The Python client sent events to another cluster

**Found** by a test of the operator's tools on real processes, at 263c8dce.

**How it showed.** A dead node's address went to another cluster's node, which acknowledged about 30 of 100 events.

**Cause.** No call on the client port named its cluster.

**Fix.** The client learns the name once, and gives it in every call. See [OP-104](OP-104-calls-go-to-another-cluster.md) for the rest of that change, and its cost.

**Test.** `TestADeadNodesAddressGoesToAnotherClusterAndThenToTheOtherRegion`.
