# LOG-901: An added log never opens if only one founder still has its entries

**Fixed.** Found by simulator seed 513009214 at 6dc3156d. It fails at 43efeeb6 too, and later changes have moved its run.

**How it shows.** A founder pledges in the first election, and dies before it has an entry. The log pairs, and its leader then loses its disk. The log waits, and no later one is added. It had taken no event, and the founding logs serve.

**Cause.** Two of three electors are empty, so the third reports lost entries (`quorumIsEmpty` in quorum/election.go).

**Fix.** The candidate asks log 0. If that is linked to its twin and doesn't count this log, no disk can have an event of it, and the election goes ahead (`shard/uncounted.go`). A replica that was ever counted doesn't ask, since it is from after a restore's backup.
The replica's own entries can't decide, nor can the plan: both may be old copies.

**Cost.** One question to log 0 for each such survey.

**Test.** `TestAnAddedLogOpensThoughOnlyOneFounderStillHasItsEntries` in internal/harness/sim, which was marked as failing until the fix.
