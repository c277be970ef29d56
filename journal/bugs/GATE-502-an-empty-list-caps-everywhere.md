# GATE-502: An empty list of areas capped everywhere

**Found** by a check of the clients and connectors on real processes.

**How it showed.** Python's `set_cap(1.0, areas=[])` held every price down.

**Cause.** The API takes no areas for everywhere.

**Fix.** It is refused, as in reads.

**Cost.** None.

**Test.** `CapTest` in clients/python/test_order.py.
