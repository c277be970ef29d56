# STATE-36: status never asked for the rebuild of a lost range that had a dead holder

**How it showed.** In the seed of [STATE-35](STATE-35-a-dormant-life-spoils-checkpoints.md), a range had no usable checkpoint, and one of its replicas was destroyed and removed. The range stayed down, and `region rebuild` would have been refused.

**Cause.** [STATE-10](STATE-10-lost-checkpoints-never-refilled.md) needs an answer from every node that a replica asks, and the word of every replica. A removed node stays in the plan until its ranges have moved, and a lost range never moves.
With all three holders dead, the planner also named no new replica, so nobody could say anything.

**Fix.** Neither a replica nor status waits for a node that is being removed. The planner gives new replicas to a range whose holders are all being removed; it still drops none before the new ones are ready.
A node that is only down is still waited for, since it may have the last checkpoint. Status then says to start it or remove it.

**Cost.** If the only usable checkpoint is on a silent node that is being removed, status offers a rebuild until that node answers.

**Test.** `TestStatusAsksForARebuildOfALostRangeOnceItsDeadHoldersAreRemoved` in internal/harness/sim, with a dead publisher, keeper, pair of replicas, and all three.
