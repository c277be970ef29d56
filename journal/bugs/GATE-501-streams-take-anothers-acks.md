# GATE-501: Python's streams took another cluster's acks

**Found** by a check of the clients and connectors on real processes.

**How it showed.** 15 of 60 acknowledged events were only in a cluster of version 4.

**Cause.** Only calls over HTTP checked whose node answered.

**Fix.** A stream's first answer is checked in the same way.

**Cost.** Two requests for each stream to a node of version 4.

**Test.** `UnsignedTest` in clients/python/test_order.py.
