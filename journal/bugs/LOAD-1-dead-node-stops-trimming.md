# LOAD-1: one dead node of three stopped its region

**How it showed.** With one node of three down, no log was trimmed. The survivors' disks filled, the region refused events, and later so did its twin. The node's return did not always mend that.

**Cause.** A log was trimmed only behind each range's third-best checkpoint, and with two nodes there was none.

**Fix.** The log is kept for the third checkpoint only while that is within `--replace-after` (and at least two rounds) of the second. The rule is in `feed.Tracker`, has no state, and needs no planner,
so it holds across changes of leader, without etcd, and for a node that runs but can't save. It never goes by fewer than two disks, and a rebuild still waits for three.
The node that returns gets a snapshot and fetches checkpoints, as after an empty disk; [LOAD-4](LOAD-4-full-node-never-mends.md) has how it finds the room.

**Why that is safe.** The log that is given up lay beside the two later checkpoints. It would have been of use only if both of those were lost, and a region loses one disk at a time.

**Cost.** After an outage of over a minute, the node's old checkpoints are of no use, and it fetches what it lacks from the others. If both others then lose their checkpoints, which the promises don't cover, the region must be rebuilt from its twin.
While a node is down, the logs are a minute longer than usual. No format changed.

**Test.** `TestLogsAreTrimmedWhileOneNodeOfThreeIsDown` and `TestLogsTrimmedWhileANodeIsDownSurviveTheLossOfADisk` in `internal/harness/sim`.
A quarter of the seeds also have long outages and small disks, and `scripts/simulate` counts `log trimmed past a node that is down`, and the returns.
