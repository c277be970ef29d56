# OP-2051: `region take-back` waits for the next node that it names

**Open.** Found by a check of the fixes at 86192627, on real processes. It lies in the fix for LOG-1555, which stays, as that was a loss.

**How it shows.** With one later disk in each region, the command gave up four times, and 14 of 40 events counted. Run for the second node alone and then repeated, it brought back all 40.

**Cause**, by reading. cli/takeback.go goes node by node, and the first can't finish until the second has its order. No fix has been tried.

**Test.** Its script in test/openbugs/upgrades.
