# OP-105: Commands acted on another cluster, or the wrong region

**Found** by a test of the operator's tools on real processes, at 263c8dce.

**How it showed.** A dead node's address went to another cluster's node. `status` and `compare` reported on that cluster, and `zone move` moved its zone.

**Cause.** No call on the client port named its cluster or region.

**Fix.** Every call names them, and a node refuses any other. See [OP-104](OP-104-calls-go-to-another-cluster.md) for the rest of that change, and its cost.

**Test.** `TestADeadNodesAddressGoesToAnotherClusterAndThenToTheOtherRegion`.
