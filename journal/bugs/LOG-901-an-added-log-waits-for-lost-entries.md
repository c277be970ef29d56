# LOG-901: An added log never opens if only one founder still has its entries

**Open.** Found by simulator seed 513009214 at 6dc3156d. It fails at 43efeeb6 too, and later changes have moved its run.

**How it shows.** A founder pledges in the first election, and dies before it has an entry. The log pairs, and its leader then loses its disk. The log waits, and no later one is added. It had taken no event, and the founding logs serve.

**Cause.** Two of three electors are empty, so the third reports lost entries (`quorumIsEmpty` in quorum/election.go). [LOG-58](LOG-58-a-later-unopened-stray-waits.md) has the way out.

**Test.** `TestAnAddedLogOpensThoughOnlyOneFounderStillHasItsEntries` in internal/harness/sim.
