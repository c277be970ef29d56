# PRICE-4: After a takeover, a surge that is over has no end on record

**Open.** Found at 03d6772. It is fixed for streams, and for [the sink](EDGE-5-topic-keeps-a-surge.md).

**How it shows.** A cell's first publications don't cross the link before a takeover, and its demand is gone by the time that the new owner has its events. A read gives 1.0, but no publication ever says so.
The cell's list of publications, a scan and an export end on the surge, and so did a stream. `at_ms` is right.

**Cause.** A claim restates only the quotes that the taker has. `Board.Apply` wipes or ignores the others with no record for their cells, and streams and scans pass on only quotes.

**The fix for streams.** A node notes the cells that its streams were last given above 1.0. When a claim replaces a zone's quotes and leaves out a cell that was surging, it gives them what a read would: 1.0 under the new epoch, as never published.
For that a tail is now sent a claim's quotes of every zone, and a streamed publication costs one more look-up. A node notes a million cells at most, in about 30 MB, and would miss the end of any more.

**Tried.** Two designs for the history were worked through, and not built. A publication from the surge to 1.0 breaks the limit on steps, and contradicts the `previous` of the reads that the new owner has given. One from 1.0 to 1.0 breaks the rule that a cell publishes only when its value changes.

**To try.** Have the board note a quote above 1.0 that it drops for a cell that has no other, and the zone's holder restate the cell at 1.0. The list and the export then need a kind of row that is not a publication.

**Shown by** `TestTheHistoryEndsASurgeThatATakeoverEnded` in internal/harness/sim. `TestAStreamEndsASurgeThatATakeoverEnded` in internal/gateway has the part that is fixed.
