# STATE-42: A takeover needs spare CPU

**Open.** No answer is wrong, and nothing is lost.

**How it shows.** A region that is half busy or more loses a domain of three. Answers are partial, or prices missing, for longer than the 5 s of promise 12. [The runs](../runs/failover.md#with-the-needless-work-shed) have the figures.

**Cause.** A [passive standby](../passive-standby.md) must replay up to 15 s of the log, with the CPU that live events leave. So a survivor is not statically stable.
Nine nodes on two CPUs, at 2.4 million events a second, had about 0.5 CPU to spare after the loss. Their replays cost about 3 CPU-seconds, two thirds of it at the logs, which are read and sifted anew for each waking node.
Intake and the merge are held back meanwhile, and then have to catch up too. On cores that stay full, the busiest node can also be put on probation, which wakes more standbys.

| not built | would give | but |
|---|---|---|
| Standbys stay active between half busy and nearly full | No replay at all | An eighth more CPU at just the loads that passive standbys are for |
| Checkpoints twice as often from half busy | At most 7.5 s to replay | A run whose checkpoints were 4 to 8 s old failed all the same |
| Replays read the log into one buffer | Up to a quarter of their cost | Steps and blocks point into an entry's bytes, so a mistake would be a wrong answer |
| A weak cache of the entries that were just read | A sixth | What the simulator reads from its disks would then depend on the collector |
| No probation for stalls while the median node is full | No second wave of replays | A node that is truly slow would keep its duties on a shared machine |
| A returning node's own replicas turn passive until its probation ends | No replay of its absence | With full windows the load costs more than that replay, and each pardon would be a takeover |

Only the first would pass the test, which needs a checkpoint under 3 s old. It was weighed again for version 6, for regions whose domains have several nodes. Half of capacity is 50 to 65% busy with passive standbys,
so they would have to stay active up to about 80%, where reads already queue. The large clusters' gates run at about 66%, so the choice needs runs on separate machines. The logs' part is already sifted with the vector unit.

The merge's pace was suspected too. A backlog already gets three tenths of the live rate on top, so it is the CPU that is short.

**Test.** `TestATakeoverWithLittleCPUToSpareServesInTime` in internal/state/replica is marked.
