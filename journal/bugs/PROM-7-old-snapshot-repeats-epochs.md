# PROM-7: a region on an old snapshot gave out its old epochs again

**How it showed.** All of a region's nodes started on a backup, with the twin alive. Reads went back, and one `(epoch, version)` had two values, until the region was rebuilt.

**Cause.** The region published once it had heard from its twin, though that same exchange showed that it had lost entries. In a cut it published on the witness's word, and the witness knew nothing of how far it had come.

**Fix.** It publishes only once the twin has said where it stands. If that is no entry of this log, and no override explains it, the leases' terms rise as after an override.
If the twin holds events or prices that the log has lost, the region stays muted until it is rebuilt, as status asks.

The witness remembers the last commit time of each log, as the log has told it or as the twin has merged it. A restarted log that lacks that entry doesn't resume on the witness's word, unless an override explains it.

That misses a snapshot that is later than all that the witness knows: one from the last 200 ms, or from a cut in which the witness was out of reach or has restarted. Nobody can tell that from an honest restart, after which the region must resume.
So beside a witness every restart of a whole region passes over as many terms as the ranges could have used since the last entry on its disks, at one a second each, and ten more. Prices then go on from the old ones, but under higher epochs.
That needs the clocks to be right, as nothing else says how old a snapshot is: see [ROW-6](ROW-6-takeovers-with-wrong-clocks.md), which is open. An honest restart depends on no clock.
Without a witness, `region resume` and a takeover do the same since [LOG-23](LOG-23-old-disks-vouch-for-the-history.md).

**Cost.** That region's zones have no prices until the heal and the rebuild, or a move of the zones. Status says why, and advises against `region resume`, after which prices would go on from old ones. Beside a witness, some days of being down count as one of a log's 255 overrides.
From cluster version 3, two more fields in `Pairing` and one in a change of the leases; and three between a leader and the witness.

**Tests.** `TestARegionOnAnOldSnapshotGivesNoOldEpoch`, `TestTheWitnessLetsNoRegionOnAnOldSnapshotGiveAnOldEpoch` and `TestARegionOnASnapshotThatNobodyKnowsToBeOldGivesNoOldEpoch` in internal/harness/sim.
