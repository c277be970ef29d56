# STATE-3. One node on another cluster's directory replaced its region's data

**How it showed.** east-1 was started on the directory of its namesake in a younger cluster. At the next election the sound replicas deleted their logs for its log, and status advised overwriting the twin, which had the last copy.

**Cause.** A directory said whose it was by region and node, but not by cluster.

**Fix.** It has the name of [STATE-2](STATE-2-two-clusters-merge.md), so the others refuse the node. The node itself first asks its seeds of both regions, and follows no plan while they outvote its directory.
Otherwise it would serve the other cluster's data, or join that cluster if it is running.

It waits and doesn't exit, since the seeds may be the ones that are wrong: when a region has booted without its volumes, the first real disk to return is outvoted, and must still be there when the second comes.
Such a region never has the name, as its logs never pair, so it stays apart from the real disks.

**Cost.** A node that starts waits for enough of its seeds to decide the vote: a round trip, or up to a second if they are silent. A node most of whose answering seeds are another cluster's waits until its flags are mended.

**What it leaves.** If every node of a region is on one other cluster's directories, or no seed answers, the vote can't tell. The twin and the other nodes still refuse them.

**Tests.** `TestAnotherClustersDirectoryIsRefusedAndNothingChanges`, `TestANodeOnAnotherClustersDirectoryTakesNoPart`, `TestARegionFoundedAgainIsOfTheClusterOnlyOnceItIsRefilled`, `TestSeedsOutvoteADirectory`.
