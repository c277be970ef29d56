# CONN-311: A new client takes the acks of another cluster that runs 263c8dce

**Fixed.** Found by a test of the fix for [OP-104](OP-104-calls-go-to-another-cluster.md) on real processes.

**How it shows.** A dead node's address went to such a node. About a quarter of Python's acknowledged events were in the other cluster.

**Cause.** Version 4 ignores the cluster that a call names, and signs no answer. Unsigned answers were accepted, as they must be from one's own nodes during an upgrade.

**Fix.** An unsigned answer counts only once the routes at that address name the caller's cluster. Otherwise it is silence, and the call goes to another node. The old node has still acted on its copy: only its upgrade stops that.

**Cost.** One request for each connection to a node of version 4. Every command asks for `/healthz` first.

**Tests.** `TestAnUnsignedAnswerCountsOnlyIfTheRoutesThereAreOurs` in internal/caller; `UnsignedTest` in clients/python/test_order.py.
