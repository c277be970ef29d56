# PRICE-9: A paused machine gives an old epoch

**Open.** Found at 03d6772.

**How it shows.** A hypervisor pauses a holder for longer than its lease, and neither of its clocks moves meanwhile. It then answers under its old epoch, after another node has given a newer one. Seed 47496 at 03d6772.

**Cause.** A read is fenced by clocks alone, both for a range's lease and for a region's support by the witness.

**Tried.** Nothing yet.

**To try.** For one machine, confirm the term with the log's leader before each answer, at 1 to 5 ms a read. For a whole region the question must cross the link, at 80 ms a read.

**Shown by** `TestAPausedMachineGivesNoOldEpoch` and `TestAPausedRegionGivesNoOldEpoch` in internal/harness/sim.
