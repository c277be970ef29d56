# LOG-1153: An added log's empty founders keep a lineage that is gone

**Fixed.** Found by seed 543000473 of the simulator, which fails as stuck at 503877a2.

**How it showed.** A region booted without its volumes while a log was being added, and that log never opened. Status named two histories. The earlier logs served, and nothing was lost.

**Cause.** The log was founded again on the empty mount points. Two nodes that got their own disks back gave way to that, which was gone before they had an entry of it. The third had noted its twin, and so kept its log. Neither side had a leader, or a majority with entries.

**Fix.** A replica of an added log that has no entry, and sees no leader, goes back to an earlier lineage that has noted its twin (`emptyFounder` in quorum/rivals.go). At 503877a2 that takes the seed as far as [LOG-901](LOG-901-an-added-log-waits-for-lost-entries.md), which has a fix of its own.

**Tried.** Having the third follow the two passed this seed, and broke seed 1768000319 of the next 1,200 or so. There every founder joined the log on the empty mount points, and the twin had already paired with the first.

**Cost.** None.

**Test.** `TestEmptyFoundersOfAnAddedLogReturnToTheOneThatHasNotedItsTwin` in internal/log/quorum, which fails without the fix.
