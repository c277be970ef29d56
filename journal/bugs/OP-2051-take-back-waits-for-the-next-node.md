# OP-2051: `region take-back` waits for the next node that it names

**Fixed.** Found by a check of the fixes at 86192627, on real processes. It lies in the fix for LOG-1555, which stays, as that was a loss.

**How it shows.** With one later disk in each region, the command gave up four times, and 14 of 40 events counted. Run for the second node alone and then repeated, it brought back all 40.

**Cause.** The command went node by node, and the first couldn't finish until the second had its order.

**Fix.** Each round asks every node that isn't done. The script now counts all 40 at the first try.

**Cost.** The nodes send their files at the same time. A command that names only one of two such nodes still waits, and status names the other.

**Test.** `TestTakingBackGoesOnToTheNextNodeWhileOneWaits` fails if a round stops at the first node that waits.
