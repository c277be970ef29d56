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
