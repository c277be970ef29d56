# LOG-2052: Added logs brought back a hold that had lapsed

**Fixed. Found by** a check of the fixes at 86192627, on real processes. The fix for LOG-1602 and LOG-1603 caused it.

**How it showed.** An idle cluster's windows were whole 2.5 minutes after an outage, and partial again once logs were added.
The idle cluster of `TestAStepOfEveryClockIsFollowed` was still partial after 3 minutes.

**Causes.**

1. Only leaders knew when an event had last disputed the leap. A new leader or log assumed that one just had, and told every other log so.
2. A new leader that had got its last entries over 2 s late took the delay for a further leap, which has its own hold. Without a leap in doubt, `seenTime` prevents that.

**Fix** (`log/shard/disputes.go`).

1. Every replica remembers the last dispute, from the knocks that leaders send anyway. A new leader or log goes on from that.
   One that has been told nothing, or too little to explain a held watermark, holds its own until it is told, and spreads no guess.
2. A further leap counts from the furthest time that the replica has seen its log at, carried on by its uptime.

The hold begins anew only if no replica in reach remembers anything after 10 s, as when every process of both regions restarts during it. No disk says when the last dispute was.

**Options that failed.**

- To begin anew whenever a held watermark stays unexplained. An added log's first entry can be held by the bound of `bound.go` alone, and one seed of six changed its leader just then.
- To count the twin's last events as having been told. They say nothing of the region's own, so this was dropped.

**Why the hold itself stays.** At 263c8dce an idle cluster's windows were whole some seconds after a step of every clock. That can't hold together with [LOG-5](LOG-5-clocks-ahead-at-start.md)'s fix.
In one run the machines were paused for 28 s. In another their clocks wrongly stepped by 28 s. Until an event comes, every node sees the same in both, so a window that is whole in the first is whole in the second, where it ends in the future.
To hold only after a dispute is too late, since a watermark can't go back.

**Tests.** `TestNoNewLeaderOrLogProlongsTheHoldOfAnIdleCluster`: three cases fail without the first fix, and "a new leader was behind" without the second.
`TestNoNewLeaderOrLogEndsTheDoubtOfALeap` has a new case in which every replica forgets. `TestAStepOfEveryClockIsFollowed` is again as at 263c8dce.

**Cost.** `Knock.disputed_ms` is now also in questions, and in followers' answers. There is no new message, and nothing on disk.
LOG-5's cost remains: the step is followed after 157 s of the test's 180, also under the race detector on busy cores. Timers make up 155 s of that.

## A leader that dies just after a dispute

A reading of that fix suspected that such a leader takes the dispute with it, as it knocks only five times a second. It did.
The first two scripts showed nothing. With the link up, the twin gets the event and tells the next leader. In a long cut, `bound.go` holds the new leader's watermark anyway.
It takes a cut that began less than the leap ago: the hold then ended 150 s after the leap, and the watermark went to the twin's last commit time, which was in the future.

**Fix.** Every replica judges the events of the entries that it applies by the same rule as the leader (`ledger.Disputes`). An acknowledged event is in an entry, so its dispute outlives any leader. Nothing new is stored or sent.
A replica that has been told nothing since the leap doesn't count these as being told, as they say nothing of other logs.

**Test.** `TestADisputeOutlivesTheLeaderThatHeardIt` fails in each of its seeds without the fix.
