# OP-101: The user's etcd brought a plan from after the backup

**Found by** a check of the operator's tools on real nodes, at 263c8dce. Restored nodes exited as removed, and the rebuild never ended.

**Cause.** A new planner took up etcd's plan if it had the same lineage and a later version.

**Fix.** A node that has had no planner since its start stores its own plan over that of the user's etcd. A later plan that a node still holds comes by its report, as after the loss of etcd. One that only etcd had is dropped at a restart of the whole region; no node had followed it.

Only ignoring the stored plan is not enough, since the next planner would find it.

**Cost.** A plan that only etcd had is lost.

**Test.** `TestTheUsersOwnEtcdBringsNoPlanFromAfterABackup` in internal/cluster/coordinator.
