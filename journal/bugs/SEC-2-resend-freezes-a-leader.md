# SEC-2: One resend of many small batches stopped a shard for minutes

This is [LOG-2](LOG-2-resend-freezes-a-leader.md), found a second time. That file has the cause, the fix, its cost and the tests.
