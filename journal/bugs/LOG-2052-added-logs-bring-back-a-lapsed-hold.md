# LOG-2052: Added logs bring back a hold that had lapsed

**Open.** Found by a check of the fixes at 86192627, on real processes. The fix for LOG-1602 and LOG-1603 caused it, and stays, as those were wrong answers.

**How it shows.** An idle cluster's windows were whole 2.5 minutes after an outage, and partial again once logs were added.

**Cause**, by reading. shard/unseen.go disputes an inherited leap as of the present, and spreads that to every log. No fix has been tried.

**Test.** Its script in test/openbugs/upgrades.

`TestAStepOfEveryClockIsFollowed`, which passed at 503877a2, is marked too: its idle cluster was still partial after 3 minutes. Probably leaders moved to its new nodes, and each began the hold anew.
