# ORD-401: A woken node stepped its clock back by its pause

**Found by** the recorder of promises, and repeated by a check on real nodes. After a pause of 12 s a read had a window that was 11 s old, and was not partial. 263c8dce has it too.

**Cause.** The frames that had waited in its sockets made every peer and sender look slow, which is just how a correction of the clocks looks. After a pause of over ten minutes the node's patience would have run out too.

**Fix.** For 10 s after a pause, by when those readings have expired, a node takes no step back that its own machine's clock has not taken.

**Cost.** A true correction of the others' clocks is followed up to 10 s later after a pause.

**Test.** `TestAPausedNodeDoesNotStepBackByWhatWaitedForIt` in internal/platform/clock.
