# LOG-21: a replica that was left over from an override waited for ever

**How it showed.** In the simulator's seed 2057, with "disk from before an override" forced. A node went on alone twice and copied that log to a newcomer. Then it got its earlier disk back, and the region went on in the first log.
The plan took the log from the newcomer, but its replica stayed, asked for an election, and kept status from ever being healthy. No log needed it, so status did not name it as another history either.

**Cause.** Its lineage was the later one, and a leader dismisses only replicas of its own. Only the replicas of the earlier history named a later one, and only on a node that they needed.

**The first fix** had such a replica give way by itself, as one already did to the log that its override had replaced. Both rules set aside events that were acknowledged and may never have crossed, with no operator asked and nothing in status (P43).

**Fix.** Both rules are gone: a log that has acknowledged anything gives way only to one that an operator chose, unless the twin has confirmed all of it ([LOG-32](LOG-32-an-old-override-stops-the-log.md)). A replica that the plan has taken the log from, and that hears the leader of an earlier history, names both sides itself (`earlierHistories`).
So status says `the disks hold two histories of the log`, with the next step. Once its node starts on an empty directory, the replica retires. No format or message changes.
`models/lineage.pml` no longer excuses what a sole voter acknowledged, and fails with the old rule (`OUTLIVED`). It has no plan, and so doesn't cover the naming.

**Cost.** The disk of an override that the region has done without now needs an operator, but for that case. Until then status is degraded, and a node with such a replica can't be removed while it runs.
If the plan gives that node the log, the log runs on one replica fewer, and waits if another restarts.

**Not done.** The two histories are not merged unless the operator abandons the earlier side once more. Short of that, what only the later one holds doesn't count unless it is resent, and the operator who empties that node gives it up. The replica would have to hand it to the twin, as a superseded log does in `internal/log/recovery/tail.go`. Only a leader does that, and this replica can't be elected.

**Tests.** `TestWhatOnlyALeftOverOverrideHoldsIsNotGivenUpUnasked` and `TestALeftOverOverrideRetiresOnAnEmptyDisk` in internal/log/quorum. `TestStatusNamesAnOverrideThatIsLeftOver` and `TestAnOldDiskFromAnOverrideKeepsWhatNeverCrossed` in internal/log/shard.

**Since then** a replica [hands its events over with no leader](../handing-over.md), and status names the files that no log takes.
