# PRICE-13: The owning region answers `not_owner`

**Open.** Found at 03d6772.

**How it shows.** A zone is away from its home, the twin can't be reached, and a node has just started. For a moment that node sends callers to the dead region.

**Cause.** A replica that has had no grant yet takes every zone to be at home (`Publisher.Multiplier`). The gateway takes that one replica's word, and finds the twin cut off.

**Tried.** Nothing yet.

**To try.** Answer that there is no lease until the first grant, and ask the region's other replicas before giving up.

**Shown by** `TestAReplicaThatHasJustStartedDoesNotDisownAZone` in internal/harness/sim.
