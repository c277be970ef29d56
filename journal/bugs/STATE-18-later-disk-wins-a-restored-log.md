# STATE-18: a disk from after the backup wins a restored log's election, and ranges are lost

**Fixed.** Where the later disk still wins, the log stays [dormant](../lives.md), so to restore every node again forgets nothing that was acknowledged.
It was found by running [STATE-15](STATE-15-later-disk-before-a-restored-log-runs.md)'s script on more shapes, and is older than that fix.

**How it showed.** In a region of more than three, one node was left on its later disk as a restored region first started, and all the replicas of one of its logs were up. Status then said that no node had a checkpoint of some ranges, and they gave no answer.
To give that node its backup didn't help. To restore every node again did, but forgot what was acknowledged in between.

**Cause.** The later disk has the best log, so it won the unanimous election, and the others took its history. That log had been trimmed past the backup's checkpoints. The later ones were on disks that the restore replaced.

The log's replicas see the same when one was down for long and another is on an old copy. The third disk is then the only one with acknowledged events, and must win. Only the ranges' checkpoints tell the two apart.

**Fix.** A candidate in a unanimous election doesn't stand until it has heard, for every range, of a copy that its log goes on from (`quorum/lone.go`).
Nodes already told a log without a leader of their copies, from the moment one is queued to load. A region of three doesn't wait, as each disk has every range.
Status names the node. Once the later disks have their backup the log goes on, and `region abandon --lost-entries` goes on from the best as it is.

At first only a candidate waited that had applied entries which most of the replicas lack. That is still the rule for one that the plan no longer names, which may hear from no range. It missed several later disks.
Three rules were run on 24 restores: regions of four, five and seven, one log or four, two or three later disks, two seeds.

| who waits | restores that lost a range or never recovered |
|---|---|
| one with entries that most lack | 13 |
| one with entries that any lacks | 5, all with a log wholly on later disks |
| every candidate | 0 |

**Cost.** In a region of more than three, a log that has lost most of its replicas' processes goes on only after the ranges' reports, and status says meanwhile that a disk is ahead.
In the simulator a restart of four or seven nodes has its leaders after 1.3 s, where it took 0.3. An election among running voters doesn't wait.
A copy that is only kept counts once it is verified. If some range has none on a running node, the log waits for one or for an operator, where only that range used to.
A field in the pledge, which an older program doesn't send; its replica is taken to be level. A field in status.

**Where it takes a second restore.** The later history still wins:

- If an operator abandons one of the log's nodes while a later disk is in place. To wait then too would keep `region abandon` from letting a log go on whose ranges were on the lost nodes (P40).
- If the later disks have a copy of every range between them. Where each log has a replica on one, all go on from there, and no range is lost: the restore just hasn't happened. That is so for two later disks of four, and three of five.
  In a larger region some log may have none, and go on from the backup. The later disks must then have every range, though they lack three nodes that share a log. No run has shown it.
  For that the logs would have to agree on a history before any goes on, or a report name a copy's place in every log. Neither was tried, nor was a restore that marks its disks, which changes the guide's commands.
- If the later disk's log had started over, and the twin was lost before it was refilled. Such a log needs no checkpoint, so its candidate doesn't wait. The restored replicas start over with it, and status says that neither region has its data. To restore every node again mends that.
  Until [STATE-32](STATE-32-a-log-that-started-over-waits-after-a-power-cut.md)'s fix it did wait if the disk was from before the twin was told to refill it.
  [A patch](STATE-18-later-disk-that-started-over.patch) brings that back, by counting an unapplied entry only if most replicas' logs reach it. With it the test below no longer shows the bug, and STATE-32's test and the other tests of later disks pass.
  It has had no wider run, does nothing for a disk that has applied the entry, and may bring STATE-32's wait back where most replicas lack it.

No order opens a dormant log while some range has no copy that follows it, nor before every log has answered that order without objection. To refuse events only once a range is found lost would be too late.

**Tests.** `TestALaterDiskThatStartsWithARestoredRegionCostsNoRange`, `TestSeveralLaterDisksThatStartWithARestoredRegionCostNoRange` and `TestALogThatIsAheadAloneGoesOnIfItsRangesCan` in internal/harness/sim,
`TestAReplicaThatIsAheadAloneWaitsForItsReadersOrAnOperator` and `TestReplicasThatAreLevelWaitForTheirReadersToo` in internal/log/quorum, and `later_disk_in_restore` in test/promises.
`TestALaterDiskCostsNoRangeThoughAnotherNodeIsAbandoned`, `TestALaterDiskThatHadStartedOverCostsOnlyAnotherRestore`, and `TestNoOrderOpensALogThatARangeCannotFollow` in internal/log/shard show the refusal.
