# PRICE-4: After a takeover, a stream keeps a surge that is over

**Open.** Found at 03d6772.

**How it shows.** A cell's first publications don't cross the link before a takeover, and its demand is gone by the time that the new owner has its events. A read gives 1.0, but no publication ever says so. A stream's last word, and the history's, is the surge.

**Cause.** A claim restates only the quotes that the taker has. `Board.Apply` wipes or ignores the others with no record for their cells, and streams and scans pass on only quotes.

**Tried.** Nothing yet.

**To try.** When the board drops a quote above 1.0 for a cell that has no other, have the zone's holder restate it at 1.0 under its own epoch.

**Shown by** `TestTheHistoryEndsASurgeThatATakeoverEnded` in internal/harness/sim.
