# PROM-7: a region on an old snapshot gave out its old epochs again

**Open.** Fixed but for a region that the witness lets publish in a cut.

**How it showed.** All of a region's nodes started on a backup, with the twin alive and the link up. Reads went back, and one `(epoch, version)` had two values, until the region was rebuilt.

**Cause.** The region published once it had heard from its twin, though that same exchange showed that it had lost entries.

**Fix.** It publishes only once the twin has said where it stands. If that is no entry of this log, and no override explains it, the leases' terms rise as after an override.
If the twin holds events or prices that the log has lost, the region stays muted until it is rebuilt, as status asks.

**Cost.** That region's zones have no prices until the rebuild, a move of the zones, or `region resume`. Two more fields in `Pairing`, from cluster version 3.

**What is left.** A witness can let the region publish before the twin is heard, as in a cut, and then the old epochs show until it is: `TestTheWitnessLetsNoRegionOnAnOldSnapshotGiveAnOldEpoch`.

**To try.** Have the witness remember how far each log had come, and refuse one that is behind that. Nothing has been tried yet.

**Test.** `TestARegionOnAnOldSnapshotGivesNoOldEpoch` in internal/harness/sim.
