# STATE-10: A range with no checkpoint left is never refilled

**Open.** Found at 03d6772.

**How it shows.** All copies of a range's checkpoint are lost after its logs were trimmed, as when `checkpoints/` is deleted to make room. No answer is wrong, but the range is not served, and the logs can't be trimmed.

**Cause.** A replica asks the twin for a checkpoint only during a rebuild. Status asks for one only while some log is rebuilding, and `region rebuild` refuses unless it does.

**Tried.** Nothing yet.

**To try.** Ask for a rebuild when the logs have been trimmed, every member answers, and no copy of some range runs or has a checkpoint.

**Shown by** `TestStatusAsksForARebuildWhenARangeHasNoCheckpointLeft` in internal/harness/sim.
