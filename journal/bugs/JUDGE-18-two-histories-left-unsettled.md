# JUDGE-18: Two histories are left unsettled

**Fixed.** Found by seeds 1513007445 and 1512011813, which fail as stuck at 43efeeb6, and 1042001366 at 503877a2. Repeated overrides leave two histories of one log, from two causes.

## A refused override waits for a voter that has left it

**How it showed** (1512011813, 1042001366). The twin has refused two overrides, and one node's disks have been in both. The earlier leads on two disks. The third node keeps the later, so `region rebuild`, which needs three, is refused for good.

**Cause.** Of two refused logs the later prevails, so its replica gave way only if the earlier's roster had it as a voter. But it could never lead: its only other voter was in the earlier log.

**Fix.** It also gives way once it has elected no leader, and so many of its voters are in the rival's lineage that the rest are no majority (`desertedFor` in quorum/rivals.go). As ever, the twin must have all that it acknowledged, and it keeps its files.

**Cost.** None.

**Test.** `TestARefusedOverrideThatLostItsOtherVoterJoinsTheEarlierOne` in internal/harness/sim, which is stuck without the fix.

## The simulated operator empties the wrong disk

**How it showed** (1513007445). An override is alone on west-1, and the abandoned nodes' log has gone on. [The guarantees](../../docs/guarantees.md#when-twinsurge-waits) leave that choice to an operator, who emptied west-4 again and again.

**Cause.** It took the storm's bad disk for the wrong one, though status named that on neither side.

**Fix.** It then empties the lone node of the later history, as [the runbook](../../docs/guides/runbook.md#two-histories) allows. The excuse `empty_one_history` is granted as before.

**Cost.** None.

**Test.** `TestTheOperatorEmptiesANodeThatHasOneOfTheTwoHistories` in internal/harness/sim, which is stuck with the old operator.
