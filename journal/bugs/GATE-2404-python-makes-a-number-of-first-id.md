# GATE-2404: The Python client made a number of `first_id`

**Found** by a check of the clients on real processes.

**How it showed.** Each region took a cap under one ID in a cut. The ID had only decimal digits, and the renamed cap's `first_id` came back as an int.

**Cause.** The field was missing from the client's list of those that hold text.

**Fix.** It is listed. That costs nothing.

**Test.** `DecodeTest` in clients/python/test_order.py.
