# OP-1601: A dead node could not be removed in a dormant region

**Fixed. Found by** a check of [STATE-38](STATE-38-lost-prices-stay-unsaved-in-a-dormant-life.md)'s fix, which caused it, on real processes.

**How it showed.** A spare joined a dormant region, and then a voter died. The runbook's `node remove` of the dead node never ended.

**Cause.** A move keeps its running old replicas while the log is dormant. It kept the whole lists, and so the dead node too.

**Fix.** Such a move now drops the nodes that are down and being removed, once its goal is ready (`planner/ranges.go`).

**Cost.** None: any other move dropped them at that point.

**Test.** `TestAMoveThatWaitsForItsLogLetsARemovedDeadNodeGo` fails without the fix.
