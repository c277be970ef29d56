# FLOOD-3: A replica that had just thawed made the history partial

**How it showed.** `test/outside/drive.py --witness`, seed 899407984: in the 60 ms after east-1 was thawed, two reads of the history at east-3 were partial.

**Cause.** The gateway took the first replica's answer, partial or not. A replica that is 2 s behind doesn't wait to catch up. The record doesn't name the replica, but east-1's own answers were partial at that moment.

**Fix.** After a partial answer the range's other replica is asked, once, as it is for a cell's windows.

**Cost.** In a cut, and for a time that is not final yet, the history is read twice. If the other replica has just frozen too, the partial answer comes 1 s later.

**Test.** `TestAHistoryIsPartialOnlyIfBothReplicasAreBehind` in internal/gateway.
