# STATE-1: a region that booted once without its volumes deleted its real logs

**How it showed.** All three nodes started on empty directories, and were given their own disks back one at a time. Each deleted its logs, and 50 of 150 acknowledged events were gone.
Three new nodes that founded a region of their own did the same to the real one, at its next rolling restart.

**Cause.** A founding starts a lineage that is dated by the time of day, and a replica without a leader wiped its log at one message from any later lineage.

**Fix.** `internal/log/quorum/rivals.go`. A replica gives up its log only to a lineage that is in force (its leader says so, or a majority holds it) and that an operator chose, by an override or a rebuild.
Otherwise the two ignore each other, and status names both sides. A log that never had a twin gives way to a real one, even an earlier one. What is given up is kept as `*.astray`.
`models/lineage.pml` checks the rule. It found that a founding could inherit a count of overrides from empty replicas, and so pass for one.

**Cost.** If abandoned nodes return while the node that went on alone has no leadership, as just after its restart, the log now waits for an operator. It used to delete their logs and go on.
Every message between replicas has two more fields. An older program passes over them and sends none, so during an upgrade an abandoned replica waits until its leader is upgraded.
A replica that has moved away keeps any `*.astray` files until they are deleted by hand.

**Beyond it.** Two cases look like something else to every node. If just two of three start empty, they back the third's log, as after the loss of two disks at once; what only they held is set aside when their volumes return.
If a region starts empty while its twin is empty too, the two are a new cluster, and serve as one.

**Tests.** The simulator's fault "boot without volumes", and `TestABootOnEmptyDisksLosesNothingOnceTheRealOnesAreBack` and its neighbours in `internal/log/shard/histories_test.go`.
