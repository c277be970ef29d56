# PRICE-9: A paused machine gives an old epoch

**Open.** Found at 03d6772.

**How it shows.** A hypervisor pauses a holder for longer than its lease, and neither of its clocks moves meanwhile. It then answers under its old epoch, after another node has given a newer one. Seed 47496 at 03d6772.

**Cause.** A read is fenced by clocks alone, both for a range's lease and for a region's support by the witness.

**Tried.** [A patch](PRICE-9-paused-machine-gives-old-epoch.patch) fences the reads of one machine with no clock. Run `make generate` after applying it.
A gateway takes an answer under the lock as before, and gives it out only once the log's leader has said that the node still has that term. The leader first calls the roll of its voters.
Readers share one question for each shard, and nothing is fsynced. It starts with cluster version 3. The simulator judges the confirmed reads, in the order in which they were taken.

With it `TestAPausedMachineGivesNoOldEpoch` passes. So did the simulator's other scripts, 300 seeds, six of the tests of owners on real processes, and 70 s of `chaos` with kills, freezes and cuts.
On an idle cluster on a busy machine, the median read in the owning region went from 0.6 to 0.9 ms, and the 90th percentile from about 1 to about 3.5 ms, in 40 reads at each node.
No price is given while a log has no leader.

**Still to do.** The rest of CI has not been run with it, nor a flood, in which a question waits behind the leader's other work. Planted bugs that lengthen a lease will probably no longer show in reads, and need another check.
The roll call and the gateway's part have no tests of their own, and the documents are not changed.
For a whole region the question must cross the link, at 80 ms a read. That has not been tried.

**Shown by** `TestAPausedMachineGivesNoOldEpoch` and `TestAPausedRegionGivesNoOldEpoch` in internal/harness/sim.
