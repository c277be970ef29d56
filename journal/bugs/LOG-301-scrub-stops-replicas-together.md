# LOG-301: The scrub stops replicas whose snapshots are all damaged

**Found** by a test of [LOG-105](LOG-105-damage-unseen-until-it-is-needed.md)'s fix on real nodes, before any release. With a bit flipped in each snapshot, all three replicas stopped and dropped their sound memory. With two, a region in a cut became dormant.

**Cause.** A replica stopped to be refilled once the others said that they voted, whatever the state of their own snapshots.

**Fix.** A replica first writes its snapshot again from memory, at the same entry if it may trim no further. If it can't, as after a restart in a cut, it stops only once most of the others have just read their snapshots and know of no damage. Otherwise it runs on, and status is degraded.

**Cost.** None in a sound log.

**Tests.** `TestDamagedSnapshotsAreWrittenAgainFromMemory`, `TestNoReplicaStopsForARefillFromSnapshotsThatAreDamagedToo`.
