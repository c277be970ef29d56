# STATE-1: a region that booted once without its volumes deleted its real logs

**Fixed.** [Only `twinsurge init` founds a cluster](../founding.md), and two new logs pair only during it. The tests are `TestOnlyInitFoundsACluster`, `TestNodesThatAllStartEmptyFoundNothing`
and `TestARegionWithoutItsVolumesAcknowledgesNothingThoughItsTwinIsEmptyToo`. The rest of this file describes the earlier, partial fixes.

**How it showed.** All three nodes started on empty directories, and were given their own disks back one at a time. Each deleted its logs, and 50 of 150 acknowledged events were gone.
Three new nodes that founded a region of their own did the same to the real one, at its next rolling restart.

**Cause.** A founding starts a lineage that is dated by the time of day, and a replica without a leader wiped its log at one message from any later lineage.

**Fix.** `internal/log/quorum/rivals.go`. A replica gives up its log only to a lineage that is in force (its leader says so, or a majority holds it) and that an operator chose, by an override or a rebuild.
Otherwise the two ignore each other, and status names both sides. A log that never had a twin gives way to a real one, even an earlier one. What is given up is kept as `*.astray`.
`models/lineage.pml` checks the rule. It found that a founding could inherit a count of overrides from empty replicas, and so pass for one.

**Cost.** If abandoned nodes return while the node that went on alone has no leadership, as just after its restart, the log now waits for an operator. It used to delete their logs and go on.
Every message between replicas has two more fields. An older program passes over them and sends none, so during an upgrade an abandoned replica waits until its leader is upgraded.
`*.astray` files stay until they are deleted by hand.

**Two of three.** The simulator then found that two replicas on empty disks backed a third that was behind, and that their own logs were set aside when the volumes returned.
A pledge now says that its replica is empty. If most voters are, the log waits for a disk, or for `region abandon --lost-entries`. So a log that really loses two disks at once now needs an operator, where it used to go on and might lose events.
An older program neither says nor heeds that, so it holds once the nodes are upgraded. `models/restart.pml` doesn't have it: it only adds a reason to wait.

**Both regions empty.** They were a new cluster, and served as one. The real disks lost nothing, but what the new cluster acknowledged was not on them.
`--cluster` now names the cluster apart from its data (`internal/cluster/identity/require.go`). A node on an empty directory waits until one with the data vouches for it, and two regions that both lack the name never speak, so they can't pair.
`cluster up` notes the name and passes it on, and the files in deploy/ have a place for it. It costs one step after a founding, and a region on empty disks no longer forms until it hears its twin.

**Without the flag there is no fix.** Take the first start of a new cluster, and a start of an old one with no volume mounted in either region. The command lines are the same, every directory is empty, and so every message is the same.
A witness keeps nothing on disk, an etcd of one's own is optional, and a node has no other place to write. The first must take events with no further step, as the README promises, and the second must not.

**The simulated operator** used to abandon a replica that keeps an earlier history while its node ran, which the command refuses. In one of 5,000 seeds that were heavy with overrides, the region so had two leaders, and a read lacked events.
It now stops the node first, as the runbook says. The real API did allow the same loss: see [ROW-7](ROW-7-abandon-beside-a-running-log.md).

**Tests.** The scenario `both_regions_without_volumes`, the simulator's fault "boot without volumes", `TestTwoLateVolumesLoseNothing`, and `TestABootOnEmptyDisksLosesNothingOnceTheRealOnesAreBack` and its neighbours in `internal/log/shard/histories_test.go`.

## A second `init`

**Found** in a review of the recorded limits, and shown on real nodes. With every volume unmounted, `init` founded the name again. Its 7 acknowledged events were gone once the volumes returned, with no gap.

**Cause.** Nothing outside the data directories said that the name had been founded.

**Fix.** Each node, and the command, [notes the founding](../../docs/formats/identity.md#notes-of-the-founding) in its user's configuration directory. One note anywhere refuses `init`.

| option | why not |
|---|---|
| A note beside the marks | A reboot erases it, and a reboot is how volumes go missing |
| A note beside the data directory | It is often on the same volume |
| `init` draws a part of the name | Every node would need a second change of flags |
| The name bears its date, and expires | It would refuse a name that was drawn ahead of time, and still allow the loss on the first day |

**What is left.** If every node and the operator are on new machines, or have nowhere to write, each process has the very inputs of a first founding, which must succeed. No fix is possible there.
A pod of the Kubernetes manifests has nowhere to write, and warns, but doesn't start without its volume.

**Cost.** An empty file on each machine. To start a cluster over takes a new name.

**Tests.** `TestOnlyInitFoundsACluster` and `TestOneNodesNoteOfAFoundingStopsInit`.
