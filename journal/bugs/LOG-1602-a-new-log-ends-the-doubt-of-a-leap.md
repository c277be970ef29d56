# LOG-1602: A new log ended the doubt of a leap

**Fixed. Found by** a check of [LOG-5](LOG-5-clocks-ahead-at-start.md)'s fix on real processes.

**How it showed.** Both regions restarted with clocks 100 s ahead, under events of the right time. After logs were added, or a region was rebuilt, windows that ended 100 s in the future were whole, prices were not `partial`, and status was healthy.

**Cause.** A log's first entry has no leap, nor have a refill's. So the log took that time for seen, and its word cleared every other log.

**Fix.** A log that is being founded or refilled gives no such word. It inherits the leap from its twin, or from log 0 if it is being added (`log/shard/unseen.go`).
A leap from before a restore is not passed on, since the operator's clock has confirmed it.

**Cost.** `Knock` has one more optional field, and an added log asks log 0's replicas at each heartbeat until it opens. After a true outage of an idle cluster, a rebuild or added logs no longer end the doubt.

**Test.** Two cases of `TestNoNewLeaderOrLogEndsTheDoubtOfALeap` fail without the fix.
