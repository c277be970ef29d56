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

## What each change gained

One Go client read single prices at random moments from the east of a three-node cluster, a tenth of them surging. Six nodes had two cores and the client two, on a busy 32-core virtual machine.
The cost is both regions' CPU less that of idling, for each read, over 4 s. Old and new ran in turn, twice each, and both runs are given. The old code with the beat ran once.

| | µs at 1,200 a second | µs at 24,000 | the east's messages a second at 24,000 | p99 at 24,000, ms |
|---|--:|--:|--:|--:|
| Before | 390, 440 | 43, 40 | 23,000, 19,300 | 21, 24 |
| The client's 5 ms beat alone | 407 | 32 | 12,600 | 29 |
| The quorum read alone | 244, 268 | 18, 16 | 2,300, 2,600 | 17, 15 |
| **Both** | 205, 203 | **16, 10** | 1,600, 1,600 | 111, 13 |

The beat adds 1 to 1.5 ms to the median at 1,200 a second. It applies only while reads overlap. Holding every read that follows another within 20 ms, as the first trial did, saved no more, and would slow a sequential reader to 200 a second.
With a witness 80 ms away, at 1,200 a second and with the beat, a read fell from 411 µs to 266, and its median from 109 ms to 97.

`bench --scale 0.02 --reads 20` makes 0.4 of the standard reads, windows and maps included. With nodes and senders on the same four cores, the nodes took 2.30 and 2.50 cores before, and 1.75 and 1.76 after. With no reads they took 0.69, and 0.62 and 0.67.
So those reads add 1.1 cores where they added 1.7, and **the target of one core for all the standard reads is missed**. Single reads had a p99 of 66 and 82 ms before, and 57 and 541 after, on those shared cores.
At `--reads 50` both old and new failed reads, with the senders 0.3 to 2 s late on the two cores or fewer that they had. Those runs measure nothing. Redis was not timed.

## What is not done

Both [have since been built](reads-at-scale.md).

- **A node's leases are in as many logs as before.** A lease's log is `range mod shards`, and the range's prices are in that log. Any balancing or failover of ranges adds logs to a node, so the planner can't keep them to two for free.
  One probe covers all the logs that a voter has, so a region of three needs two messages a round. A large one needs up to two probes for each log.
- **Log 0's voters hear from every node that has a surge.** Rounds are 50 µs apart for each node of the region, and at least 2 ms, which bounds that at 20,000 probes a second whatever the reads. A region of 180 waits up to 9 ms for it. Having each log's voters ask on behalf of their readers is untried.

## What failed

- The planted bug "an isolated region goes on publishing" went uncaught once on busy cores. It is planted with `lease.Unasked`, whose `Steps` dereferenced nil. Only a step that is in flight past its date gets there, so only busy nodes crashed, and no region was left to take over.
  One starved core reproduced it. `Unasked` now lacks every step.
- Three runs of `chaos` broke the rules on time (`stale`, `paused`, `spread`), and no other: seed 4201 once, and seed 4202 with a witness twice. The machine's load was 150 to 400 and its disk was saturated.
  In the seconds that were examined, acks took 1 to 4 s as well, and they don't pass through this code. Both seeds passed when the disk was calm. No run of the old code was made beside them.
