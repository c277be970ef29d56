# CI-2601: A planner that can't call out gave another reason at /readyz

**Found by** a run of .ci/run on 9e3ba8e0, in which `TestANodeThatCannotCallOutIsNotReady` failed and said that the node "is ready".

**Cause.** The test always muted east-2, and wanted `/readyz` to name a log shard. A muted planner still hears the other nodes' reports, and marks itself as slow. `/readyz` gave only that reason, and the test's message hid it.
So the test failed whenever east-2 happened to be the planner. With the planner muted, both of two runs answered "much slower than the others" from 4 s on. The failed run's log doesn't say who planned. The race detector and busy cores, which were suspected first, are not needed.

**Fix.** `/readyz` names a stopped log before slowness. The test mutes the planner in one cluster and another node in a second, with the same waits, and prints the answer.

**Cost.** One more cluster in CI, for 35 s.
