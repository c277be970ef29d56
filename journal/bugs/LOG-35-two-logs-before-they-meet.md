# LOG-35: watermarks and the history left out what abandoned nodes did by themselves

**Fixed.** Abandoned nodes return dormant, and the twin admits one life at a time: see [admission](../lives.md).

**How it showed.** Abandoned nodes returned, having dropped the node that went on, and couldn't reach it. Each side elected a leader and acknowledged events.
Until the sides met, both regions gave watermarks that passed the abandoned side's events, in counts that were not `partial`: for 17 s in `two_running_logs` of test/promises. A reader could also see a price go back.

**Why we thought that it had no fix.** Three nodes that restart in a cut can't tell whether an operator has sent a fourth on without them, and we held that they must take events. They no longer must.

**Tried: a twin that hears both sides holds its watermark.** [The patch](LOG-35-twin-holds-its-watermark.patch), against 49e901c7, was not kept. When the abandoned side lost its link, the watermark passed its events 1.6 s later.
The twin didn't know from when to hold, and reads in the survivor's region gained nothing.

**What an operator can still do.** If the abandoned nodes never stopped, or are resumed, they acknowledge behind the survivor's watermarks. The twin refuses them once it hears them, and takes their events and caps.
It then refuses the survivor too, which lacks those, until the rebuild. That brings their prices into the history, if a range still has them.

**Tests.** `TestAbandonedNodesThatReturnAcknowledgeNothingAndJoinTheAdmittedLog`, `TestTheTwinAdmitsOnlyOneOfTwoLogs` and `TestAbandonedNodesThatWereResumedKeepTheirLogUntilTheTwinHasIt` in internal/log/shard, and `TestAbandonedNodesThatReturnApartAcknowledgeNothing` in the simulator.

## Nodes that were only cut off

**Found** in a review of the recorded limits, and shown on real nodes. Two voters were cut off and abandoned, and went on acknowledging. Whole reads lacked their events, which were later than the gap's end.

**Cause.** The gap ended when the new life opened, though nothing showed that the old one had stopped.

**Fix.** An override lists every node that it abandons, and every other in the plan, as unheard. The leader asks each until it says that it has no replica, or one of this lineage.
While two are left, which is the least that can acknowledge, the gap is `growing`. The log stores only its start, and a range extends it to what it has read. The twin copies the start from each greeting.
This also covers abandoned nodes that return apart and are resumed, and [ROW-7](ROW-7-abandon-beside-a-running-log.md)'s node that reaches nobody.

| option | why not |
|---|---|
| Hold the watermark | Every read is partial, and prices stop, for as long as nodes are dead |
| Close the gap at `node remove` | Status asks for that, whether or not the node runs |
| An end in the far future | Lists are merged by union, so it could never be taken back |
| Only overrides by a minority | An old disk can have a majority of a roster that the log has left |
| Ask only the abandoned nodes | Their log may have moved to others beside them |

**What is left.** A node that answers from an empty disk, and later runs on its old one, may have ended the gap. The abandoned side then needs a false word to serve. [OP-601](OP-601-a-rebuilds-gap-does-not-grow.md) has rebuilds, restores and answers that go stale.

**Cost.** If two abandoned nodes never return under their names, the gap grows until one more command. A sender that resends whenever a gap grows should heed `growing`.

**Tests.** `TestAGapGrowsUntilTheAbandonedNodesAreHeard` and `TestAGapEndsOnceItsNodesAreSaidToBeDestroyed` in internal/log/shard.
