# PROM-12: A stream gives an older epoch than reads have returned

**Open.** Found at 03d6772, and fixed in part.

**How it showed.** A client reads and also watches. A node wakes from a freeze, and its stream gives a price that is 6 s old, under an epoch that reads have left behind.

**Cause.** A stream gave each publication under the epoch that it was made in, and could be handed one before the rest of the same answer from the log had been looked at.

**Fix.** All the steps of one answer are delivered at once, so that a later price replaces an earlier one before either is sent. A price that has not been replaced is given under the newest epoch
that the node has seen in its zone and range, if that is a later holder's in the same log. A read does the same. To skip it would leave the stream with a wrong price until the cell next moved.
A tail that has had a second less of the log than time has passed holds its answers back until it has caught up, or has 16.

**Cost.** A stream at a node that wakes is silent for that long. The hub's lock is held for a whole answer, of up to 1 MB, and not for each step.

**What is left.** A stream trails until its node has read a publication of the new epoch. A new holder whose prices rest publishes nothing, and the twin's backlog after a heal comes in the order of its making.
The node could ask the owner before each message, at the cost of a read for every publication. That would narrow the gap and not close it: the node can freeze between the answer and its write,
and the message can lie in a socket for any time, while the lease moves and the client reads elsewhere. Only a new holder that waited for every subscriber to confirm could prevent that,
and then one stalled client would stop a cell's prices for good, against promises 7 and 10. The client alone sees both orders, and both libraries drop the lower.

**Tests.** `TestAStreamGivesNoEpochThatReadsHaveLeftBehind` in internal/gateway, and `TestANodeThatWakesCatchesUpBeforeItStreams` in internal/gateway/watch. `TestAPublicationOnItsWayIsNotOvertakenByARead` shows what is left, and on real processes so can the scenario `stream_trails` of test/promises.
