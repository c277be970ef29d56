# OP-601: A rebuild's gap didn't grow

**Fixed. Found by** a check of declared gaps on real processes.

**How it showed.** The west was only cut off, was taken for destroyed, and was rebuilt on three new names. Its old nodes went on acknowledging. Whole reads counted none of 10 such events, which lay outside the gap, and status was healthy.

**Cause.** Only an override listed any nodes as unheard, and from its own plan. Tests of the log showed four more cases of that:

- A rebuild under the old names, on other machines.
- A restore on other machines, beside a cluster that still runs.
- A second rebuild, which forgets whom the first gap grew for.
- A node that had no replica was struck off for good, though the abandoned log could take it in afterwards.

**Fix.** A log's state lists the region's nodes by name and peer address, and the twin keeps a copy, which it gives to any life that it has yet to admit (`recovery/nodes.go`).
Every such life asks them all. Whatever gap it opens with grows if two are silent. An answer counts for two rounds of questions, and only for the address that the node has now.
The questions come before the opening, so a rebuild or a restore in place has the gap that it had before.

`region give-up` needed nothing: the watermark of the region that is given up stands still until it is rebuilt.

| option | why not |
|---|---|
| The survivor's copy of the twin's plan | It is the new nodes' plan by the time of the rebuild |
| Names alone | The runbook has new machines started with the usual flags |
| Let every rebuild's gap grow until a command | One more step in the usual case, where the same machines answer |

**What no rule can do.** A second machine with the name and the address of the first, in another network, is the first on an empty disk to everyone who can reach it.
That is among [the assumptions](../../docs/guarantees.md#what-they-assume). Version 4 kept no list: see [OP-1456](OP-1456-version-4-lists-no-nodes.md).

**Cost.** After a rebuild or a restore on other addresses, the gap grows until `region abandon --destroyed`. A log's state has three more optional fields, of about 60 bytes for each node, and so has the greeting, which carries a list only while the twin lacks it.
A log that is not admitted asks each node once a second.

**Tests.** `TestTheGapOfARebuildOrARestoreGrowsUnlessTheOldNodesAnswer` and `TestAGapGrowsForANodeThatHadNoReplicaAndHasFallenSilent` in internal/log/shard. Both fail without the fix. The first script passes.
