# GATE-106: A thousand positions hung a Python watch

**Found** by a test of the gateway and the clients on real processes, at 263c8dce.

**How it showed.** A watch of 1,000 positions hung.

**Cause.** The query didn't fit a node's 32 KiB of headers, and the bare 431 was retried.

**Fix.** Both libraries use `POST` for a long list. 414 and 431 are `too_large`. See [REV-108](REV-108-refusals-that-are-retried.md) for the rest of that change, and its cost.

**Test.** `test_a_thousand_areas_fit_a_read_a_mirror_and_a_watch`.
