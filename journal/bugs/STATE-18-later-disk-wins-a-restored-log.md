# STATE-18: a disk from after the backup wins a restored log's election, and ranges are lost

**Open.** Fixed for one later disk. What is left takes a restore that departs from the guide twice, or a region with hardly more ranges than nodes.
It was found by running [STATE-15](STATE-15-later-disk-before-a-restored-log-runs.md)'s script on more shapes, and is older than that fix.

**How it showed.** In a region of more than three, one node was left on its later disk as a restored region first started, and all the replicas of one of its logs were up. Status then said that no node had a checkpoint of some ranges, and they gave no answer.
To give that node its backup didn't help. To restore every node again did, but forgot what was acknowledged in between.

**Cause.** The later disk has the best log, so it won the unanimous election, and the others took its history. That log had been trimmed past the backup's checkpoints. The later ones were on disks that the restore replaced.

The log's replicas see the same when one was down for long and another is on an old copy. The third disk is then the only one with acknowledged events, and must win. Only the ranges' checkpoints tell the two apart.

**Fix.** A pledge says where the elector's log ends. A candidate that has applied entries which most of the replicas lack doesn't stand until it has heard, for every range, of a copy that its log goes on from (`quorum/lone.go`).
Nodes already told a log without a leader of their copies. An ordinary restart doesn't wait, since a committed entry is on most disks. Nor does a region of three, where that disk has every range.
Status names the node. Once it has its backup the log goes on, and `region abandon --lost-entries` goes on from its disk as it is.

**Cost.** A field in the pledge, which an older program doesn't send; its replica is taken to be level. A field in status.
If one replica lags and another is on an old or empty disk, a restarted log of a larger region waits until a copy of every range has loaded or been verified.
Status says the same meanwhile, for about a second in the simulator. That disk then has acknowledged events that no other has, so the advice is first of all to keep it.
If some range then has none on a running node, the log waits for one or for an operator, where only that range used to.

**What is left.** The later history still wins:

- if most of a log's replicas are on later disks;
- if the later disks have a copy of every range between them. One disk can only if the ranges are very few;
- if an operator abandons one of the log's nodes while a later disk is in place.

To have every restarted log wait for the ranges would hold up each restart of a region, and cure only part of this: two later disks of four nodes, or three of five, have every range.
Each of their logs then sees just what it does when the others lag, and only another log, which is of the backup, refuses those checkpoints. So the logs would have to agree on a history before any of them goes on.
That was not tried. Nor was a restore that marks its disks, which changes the guide's commands.

**Tests.** `TestALaterDiskThatStartsWithARestoredRegionCostsNoRange` and `TestALogThatIsAheadAloneGoesOnIfItsRangesCan` in internal/harness/sim,
`TestOnlyAReplicaThatIsAheadAloneWaitsForItsReadersOrAnOperator` in internal/log/quorum, and `later_disk_in_restore` in test/promises.
`TestTwoLaterDisksThatStartWithARestoredRegionCostNoRange` shows the rest.
