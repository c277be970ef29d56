# PROM-12: A stream gives an older epoch than reads have returned

**Fixed** for the client libraries, and other clients are told what to do. Found at 03d6772.

**How it showed.** A client reads and also watches. A node wakes from a freeze, and its stream gives a price that is 6 s old, under an epoch that reads have left behind.

**Cause.** A stream gave each publication under the epoch that it was made in, and could be handed one before the rest of the same answer from the log had been looked at.

**Fix.** All the steps of one answer are delivered at once, so that a later price replaces an earlier one before either is sent. A price that has not been replaced is given under the newest epoch
that the node has seen in its range, if that is a later holder's in the same log. A tail is sent the first step of every term for that, whichever zones it watches. A read does the same. To skip it would leave the stream with a wrong price until the cell next moved.
A tail that has had a second less of the log than time has passed holds its answers back until it has caught up, or has 16.

**Cost.** A stream at a node that wakes is silent for that long. The hub's lock is held for a whole answer, of up to 1 MB, and not for each step.

**What is left.** A stream trails until its node has read a step of the new holder. One whose whole range rests makes none, and the twin's backlog after a heal comes in the order of its making.
A stream can likewise give a price above a cap that is due, if that price was on its way when its nodes were frozen or paused: see [PRICE-22](PRICE-22-paused-holder-passes-a-cap.md). It is the newest that its client has seen, so the order of versions doesn't expose it.

**Its date does.** A surge is proposed only if it obeys every cap that has been acknowledged, and the log dates it within a second of its draft or refuses it (`longestPostponement`). A cap is due 2 s after its ack.
So a surge that escapes a cap is over a second old by then. Both libraries replace such a one with a read, and keep trying if the cell can't be read. It costs a read of each surging cell after a zone's move or a heal, and of every surge for a client whose clock is a second ahead.

**Why no node can fix it.** A second look at this argument found no way round it. A node writes a publication to a stream. In one run the client takes it at once, and then stalls. In the other it lies in a socket, or the node freezes just before the write.
The holder dies, and a reader asks for that cell. The nodes see the same in both runs, as a stream has no acknowledgements, and one can be lost. In the first they must give a price under a new epoch within about 2 s, by promises 7 and 10.
In the second that is the read which the old publication then follows. The client alone sees both orders, and both libraries drop the lower.

These would narrow the gap, and none close it:

- To ask the owner before each message costs a read for every publication, and leaves the socket.
- To have each new holder commit an empty step would cover a range that rests. But an override or a snapshot that lost only such a step would count as having lost prices, and need a rebuild.
- To have a node hold back what its own reads have passed does nothing for a client that reads at another.

**Tests.** `TestAStreamGivesNoEpochThatReadsHaveLeftBehind` in internal/gateway, and `TestANodeThatWakesCatchesUpBeforeItStreams` and `TestAStreamLearnsOfANewHolderFromItsStepsInAnyZone` in internal/gateway/watch.
`TestAWatchReplacesAnOldSurgeWithARead` and `TestMultipliersNeverGoBack` in client, and their like in Python. In the simulator, `TestAStepThatAPauseOvertookIsOverASecondOldOnceTheCapIsDue` and the test after it.
The scenario `stream_trails` of test/promises can show what a client without a library sees.
