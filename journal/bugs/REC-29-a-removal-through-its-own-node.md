# REC-29: `node remove` never saw its end through a port forward to that node

**Fixed.** Found by a reading of the project's record.

**Cause.** The node exited as soon as it had the plan without it, and the command took no node's word for its own removal.

**Fix.** A removed node that was lately asked for status answers for 2 s more. The command believes it if its plan is later than one that listed it.

**Cost.** Such a node exits 2 s later. A command that is paused for those 2 s still waits until its timeout.

**Test.** `TestNodeRemoveEndsThroughAPortForwardToThatNode`, on request, and `TestARemovalEndsOnTheWordOfTheNodeThatLeft`.
