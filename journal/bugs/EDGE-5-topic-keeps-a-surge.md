# EDGE-5: The sink's topic keeps a surge that is over

**Open.** Found at 03d6772.

**How it shows.** The cluster gives 1.0, and the topic's latest record for the cell is a surge, until that cell next publishes. It takes a takeover that missed the cell's first publications, or a sink that was stopped for over twice `--price-history` while the cell went back to 1.0.

**Cause.** The sink writes only what a scan gives, and in both cases the return to 1.0 has no record there. The first is PRICE-4. In the second, the history has dropped a cell that rests at 1.0.

**Tried.** Nothing yet.

**To try.** Have the sink keep each cell's last value, and after a gap read the present multipliers of those that it last wrote above 1.0.

**Shown by** `TestTheSinkEndsASurgeThatATakeoverEnded` in test. It covers the takeover, and not the long stop.
