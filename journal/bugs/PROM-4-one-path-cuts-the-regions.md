# PROM-4: One broken path between two nodes cuts the regions off from each other

**Open.** Found at 03d6772.

**How it shows.** One node of each region can't reach the other, and the other eight paths work. Every read of both regions is partial, and the backlog grows, until the path is mended. Status names neither node.

**Cause.** A log ships only from its leader to the twin's leader, and nothing moves the leadership or relays.

**Tried.** Nothing yet.

**To try.** A leader that hears nothing from the twin, while a follower does, should hand over to it.

**Shown by** `TestOneBrokenPathDoesNotCutTheRegionsOff` in internal/harness/sim. On real processes, the scenario `one_node_loses_link:1` of test/promises.
