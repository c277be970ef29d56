# EDGE-5: The sink's topic keeps a surge that is over

**How it showed.** The cluster gives 1.0, and the topic's latest record for the cell is a surge, until that cell next publishes. It takes a takeover that missed the cell's first publications, or a sink that was stopped for over twice `--price-history` while the cell went back to 1.0.

**Cause.** The sink writes only what a scan gives, and in both cases the return to 1.0 has no record there. The first is PRICE-4. In the second, the history has dropped a cell that rests at 1.0.

**Fix.** Once it has caught up with a range, and every 4 s, the sink reads the cells that it last wrote above 1.0. It writes one that is at 1.0 if the history will never give that: the cell has no publication, or its last has expired.
A later price is left to come from the history, so that the steps before it are not dropped as lower.

**Cost.** One read of each surging cell in 4 s. A topic can be wrong for that long, and longer while the cell's owner can't be reached.

**Tests.** `TestTheSinkEndsASurgeThatATakeoverEnded` and `TestTheSinkEndsASurgeWhoseEndHasExpired` in test, and `TestSurgesAreReviewedEveryFewSeconds` in internal/connector/kafka.
