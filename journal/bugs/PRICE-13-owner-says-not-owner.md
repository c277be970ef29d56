# PRICE-13: The owning region answers `not_owner`

**How it showed.** A zone is away from its home, the twin can't be reached, and a node has just started. For a moment that node sends callers to the dead region.

**Cause.** A replica that has had no grant yet takes every zone to be at home (`Publisher.Multiplier`). The gateway takes that one replica's word, and finds the twin cut off.

**Fix.** A replica disowns a cell only if the claims in its range's prices, which come from the log, don't give the zone to its region under a later term than its last grant does.
To refuse everything until the first grant would have cost the twin's prices at a node whose own log has no leader.

**Cost.** None. Between a takeover's entry and its claim, while the command has yet to return, such a node may still answer `not_owner`.
That breaks no promise: it is a refusal and no price, and the zone is owed none there until the command has returned, or a witness's 10 s are over.

**Test.** `TestAReplicaThatHasJustStartedDoesNotDisownAZone` in internal/harness/sim.
