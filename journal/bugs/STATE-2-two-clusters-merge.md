# STATE-2: Two clusters that touched at one address merged

**Fixed.** Found at 03d6772. [Every node needs its cluster's name](../founding.md), and refuses every other. The rest of this file describes the earlier, partial fixes.

**How it showed.** A node of cluster B came up at the address of a dead node of A. Within seconds the two easts were one region, and A's nodes gave B's counts. Two clusters on one etcd also shared an election.

**Cause.** Peers were checked only for their region and settings. The planner calls on every silent address, and the lower generation gave way, whoever's it was.

**Fix.** A cluster has [a name](../../docs/formats/identity.md). One guard checks it on every request to a peer port and on every answer, so the coordinator, the mesh and the gateway's relay all obey one rule. The keys in a user's etcd carry it too.
A node on an empty disk goes by its seeds, and with no word from them follows only a planner that calls it by its own name.

The regions are founded apart, and either may be founded again, so neither's lineage can serve as the name. It is given when the logs pair: by the twin if that has one, and otherwise by the east.
It is a hash of the east's lineage and not a fresh draw, so two planners in a partition can't give two. It is given only at cluster version 3, when no node can go back to a release that shows none.
A newcomer takes the name together with its first plan. At first it took it a call later, and an east that was being refilled and asked it just then would have given the cluster a second name.

**Cost.**

- A header on each peer request, and a file in each directory.
- A new cluster is called healthy only once it is named, which waits for the version to rise.
- With a user's etcd, the planner is elected again when the keys move: twice at a founding or an upgrade.
- A release of version 2 on a disk from before a rebuild is refused and waits, where it used to exit.

**What it leaves.** Two clusters that both still have version 2 can't tell each other apart. A copy restored from a backup has its original's name.
Without `--cluster`, a node on an empty disk, with no seed that has a plan, at the address and under the name of another cluster's dead node, is taken for that node: nothing tells it from one whose disk was replaced.
It joins that cluster, and so do the events that are sent to it. `TestAnEmptyNodeIsNotTakenForAnotherClustersDeadOne` showed that.

With [the flag](STATE-1-boot-without-volumes.md) it refuses that cluster's call, and still needs no seed to be found by its own.

**Why there is no fix without it.** In one run the node is A's, its disk was replaced, and its seeds are gone; in the other it is B's, and its seeds are down. It has the same name, address and empty disk, gets no answer from its seeds, and the same call from A's planner.
A sees the same too. The first must rejoin with no operator, as a node on an empty disk is promised to, and the second must not. Waiting for a seed would only break the one promise for the other.

**Tests.** `TestAnEmptyNodeIsNotTakenForAnotherClustersDeadOne`, `TestClustersThatTouchStayApart`, `TestClustersShareTheUsersEtcd`, `TestANodeWithoutItsClustersNameSaysWhichFlagToAdd`, and those of internal/cluster/identity.
