# Quorum reads

## The problem

A machine that was paused with its clocks can't tell, so a strict price read needs a round trip that begins after the read does. At 49e901c7 that trip went to the leader of each log, who ran a ReadIndex:
eight messages and 280 to 630 µs a read, and more again for a surge, which also asked log 0. Few questions overlapped, since they were shared only by node and log. It was most of the CPU that had doubled since 03d6772.

## The options

| | | |
|---|---|---|
| 1 | Ask the leaders on a beat | A trial won back under half. The messages are still nodes times logs, and each wakes a log's actor |
| 2 | Copy the caps into every log | Not built. One dead log would block every cap |
| 3 | Delete the leader's ReadIndex, and have the reader check the leader's term with the voters | Not built. A node that reaches only a follower could no longer learn of the caps |
| 4 | **Keep the leader's last answer, and ask a majority whether it is outdated** | Chosen |
| 5 | 4, by direct calls between gateways | The first trial. It has fewer goroutines to wake, but the simulator can't run it |

## How it works

The leader writes a `scope` in each entry: routine, outdates this region's confirmations, or outdates the twin's too. A voter notes the last index of each kind as it stores entries, before it acknowledges them.
A confirmation names its term, applied index and voters. `serve.Confirmer` numbers its rounds, keeps each voter's latest position, and gives a read the old confirmation once a majority has backed it in rounds later than the read.

What the first trial had not met:

- **The log's time** (`Until`, `CapsUntil`). A position has the commit time of the voter's last entry, and a renewal takes the latest. That is at least the last committed one.
- **Steps in flight** (`UnlessStep`). A step counts from its proposal, which no majority can know of. So such a read goes to the leader, and a renewed confirmation vouches for no step.
  An area's survey learns of the step only after its confirmation, and is then made again.
- **Lives.** A position is read by another goroutine, which after a freeze may run before the log's actor has given up its ID. So a position checks the lapse itself. A change of life or pairing has the widest scope, and a dormant leader gives nothing to renew.
- **The witness.** A bound log's confirmation also has the twin's term, index and voters, and what to ask the witness. The node probes both in the same round, and either will do.
  The twin's voters are held only to changes of zones, lives and rosters. With one scope, the twin's change of stance at the witness's death would have cost reads a second trip across the link.
  A region of more than 6 nodes leaves that to its leaders as before, since the witness would hear from every node about every log.
- **Proposals** of a surge ask about the caps in the same rounds.

Spin shows that the check of the term is not what makes it safe: a new leader's changes have later indexes too. It stays, as it shows a new leader sooner.

## What is not done

- **A node's leases are in as many logs as before.** A lease's log is `range mod shards`, and the range's prices are in that log. Any balancing or failover of ranges adds logs to a node, so the planner can't keep them to two for free.
  One probe covers all the logs that a voter has, so a region of three needs two messages a round. A large one needs up to two probes for each log.
- **Log 0's voters hear from every node that has a surge.** Rounds are 50 µs apart for each node of the region, and at least 2 ms, which bounds that at 20,000 probes a second whatever the reads. A region of 180 waits up to 9 ms for it. Having each log's voters ask on behalf of their readers is untried.

## What failed

- The planted bug "an isolated region goes on publishing" went uncaught once on busy cores. It is planted with `lease.Unasked`, whose `Steps` dereferenced nil. Only a step that is in flight past its date gets there, so only busy nodes crashed, and no region was left to take over.
  One starved core reproduced it. `Unasked` now lacks every step.
