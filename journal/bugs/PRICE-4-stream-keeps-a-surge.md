# PRICE-4: After a takeover, a surge that is over has no end on record

The same in the sink is [EDGE-5](EDGE-5-topic-keeps-a-surge.md).

**How it showed.** A cell's first publications don't cross the link before a takeover, and its demand is gone by the time that the new owner has its events. A read gives 1.0, but no publication ever says so.
The cell's list of publications, a scan and an export end on the surge, and so did a stream. `at_ms` is right.

**Cause.** A claim restates only the quotes that the taker has. `Board.Apply` wipes or ignores the others with no record for their cells, and streams and scans pass on only quotes.

**The fix for streams.** A node notes the cells that its streams were last given above 1.0. When a claim replaces a zone's quotes and leaves out a cell that was surging, it gives them what a read would: 1.0 under the new epoch, as never published.
For that a tail is now sent a claim's quotes of every zone, and a streamed publication costs one more look-up. A node notes every surging cell of the zones that its streams watch, in about 30 MB for a million. At first it stopped at a million, and missed the end of any more. Then it kept the room of every zone that had ever surged while a stream was open, and now gives that up as a range's last surge there ends.

**The fix for the history.** A board notes a cell whose latest quote was overruled, and differs from the one in force. The holder's next step *reaffirms* the cell: it repeats what a read gives.
That is a row of the list, the scan and the export, with a `reaffirmed_ms`. It changes no price, and streams and `at_ms` pass over it.
It is no publication, since one from the surge to 1.0 would break the limit on steps, and one from 1.0 to 1.0 the rule that a cell publishes only when it changes.

**Cost.** A field each in a step, a board, a segment's index and a `Multiplier`, and a column in the export. Steps reaffirm from cluster version 3.
The row is dated when the new owner has heard of the overruled publications, which keeps earlier answers final. So a span that ends before the heal has them without it, and `at_ms` says what was in force then.

**Tests.** `TestTheHistoryEndsASurgeThatATakeoverEnded` in internal/harness/sim, and `TestAStreamEndsASurgeThatATakeoverEnded` in internal/gateway, with `TestEverySurgeIsNotedHoweverManyThereAre` and `TestNothingIsKeptOfAZoneWhoseSurgesAreOver` in its watch. `TestAListAndAnExportEndASurgeThatATakeoverEnded` has real processes.
