# STATE-10: A range with no checkpoint left was never refilled

**How it showed.** All copies of a range's checkpoint were lost after its logs had been trimmed, as when `checkpoints/` is deleted to make room. No answer was wrong, but the range was not served, and the logs couldn't be trimmed.

**Cause.** A replica asks the twin for a checkpoint only during a rebuild. Status asked for one only while some log was rebuilding, and `region rebuild` refuses unless it does.

**Fix.** A replica says `checkpoint_lost` once the logs have refused it for a whole interval, and every node that it asked has answered with nothing of use. When all of a range's replicas say so, and every log is open, status asks for a rebuild.
It goes by the replicas' word because only they know that a keeper's checkpoint is outdated, and because a node that is still verifying its disk looks empty from outside.

**Cost.** One field in `RangeCopy`, which earlier releases pass over.

**Test.** `TestStatusAsksForARebuildWhenARangeHasNoCheckpointLeft` and `TestStatusAsksForARebuildWhenOnlyAnOutdatedCheckpointIsLeft` in `internal/harness/sim`.
