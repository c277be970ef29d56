# GATE-108: Python's `Error` couldn't leave a process

**Found** by a test of the gateway and the clients on real processes, at 263c8dce.

**How it showed.** An `Error` from a worker hung a `multiprocessing.Pool`.

**Cause.** It couldn't be unpickled.

**Fix.** It has a `__reduce__`. See [REV-108](REV-108-refusals-that-are-retried.md) for the rest of that change, and its cost.

**Test.** `test_it_can_leave_a_process`.
