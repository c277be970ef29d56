# OP-108: A region that awaits a rebuild passes `/readyz`

**Fixed.** Found at 263c8dce, by a test of the operator's tools.

**How it shows.** A load balancer went on sending to a region that refused every event.

**Cause.** Readiness didn't look at dormancy, and only a log's leader knows of it.

**Fix.** The planner's reply to each report names any dormant log, and no node is ready meanwhile. Status is made from the same reports.

**Cost.** A load balancer also takes a dormant region's partial reads away. A node learns of a change within two reports.

**Test.** `TestEveryNodeKnowsWhileALogIsDormant`.

**After a restart** a node still passed for about a second, as a check of the fix found. It took no word for a good one, and so did a planner that had heard no leader.
A node now waits for the word, for up to 10 s from its start, since it must be able to serve without a planner. The planner gives none until it has heard a leader of each log, and keeps each one's through an election.
See `TestANodeThatHasJustStartedWaitsAWhileForThePlannersWord` and `TestALogWithoutALeaderIsNotTakenForAwake`.
