# GATE-1057: Python leaves a policy's `replaces` as text

**Fixed.** Found by a test of the clients on real processes.

**How it shows.** `version in policy["replaces"]` was always false.

**Cause.** The decoder passed over lists. That is the only list of 64-bit numbers in any answer.
It also had the opposite fault: a `target`, `set_by` or `lifted_by` of digits alone became a number.

**Fix.** It knows those fields.

**Cost.** None.

**Test.** `DecodeTest` in clients/python/test_order.py, which fails without the fix.
