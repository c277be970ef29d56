# STATE-3: One node on another cluster's directory replaced its region's data

**Fixed.** Found at 03d6772. [Every node needs its cluster's name](../founding.md), and exits on a directory that has another. The rest of this file describes the earlier, partial fixes.

**How it showed.** east-1 was started on the directory of its namesake in a younger cluster. At the next election the sound replicas deleted their logs for its log, and status advised overwriting the twin, which had the last copy.

**Cause.** A directory said whose it was by region and node, but not by cluster.

**Fix.** It has the name of [STATE-2](STATE-2-two-clusters-merge.md), so the others refuse the node. The node itself first asks its seeds of both regions, and follows no plan while they outvote its directory.
Otherwise it would serve the other cluster's data, or join that cluster if it is running.

It waits and doesn't exit, since the seeds may be the ones that are wrong: when a region has booted without its volumes, the first real disk to return is outvoted, and must still be there when the second comes.
Such a region never has the name, as its logs never pair, so it stays apart from the real disks.

A whole region on one other cluster's directories would outvote its twin, and the vote looks the same from both sides. The addresses break that tie: a node also waits if the twin's seeds are strangers and its directory's plan has it at another address.

**Cost.** A node that starts waits for enough of its seeds to decide the vote: a round trip, or up to a second if they are silent. A node most of whose answering seeds are another cluster's waits until its flags are mended.
One at a new address waits for all its seeds, for up to that second, and doesn't start while its twin is on the wrong disks.

**What it leaves.** Without `--cluster`, a region that is wholly on one other cluster's directories still runs if its twin is silent as it starts, or if that cluster had the same addresses. So does one node, if no seed answers.
The others refuse them, and status says so, but they give the other cluster's counts and take events into its logs.

With [the flag](STATE-1-boot-without-volumes.md) such a node follows no plan, whoever answers. `cluster up` passes it, unless no directory at all has the cluster's name and some have another: that is how a backup is restored.

**Why there is no fix without it.** B's east on its own disks, started at these addresses while its twin is dead or cut off, must take events and serve reads. A's east on B's disks must not. Nothing in the flags, the disks or the silence differs.
Once a twin of another name answers, the answers have been given. To stop then would also let any region on the wrong disks stop the sound one.

**Tests.** `TestARegionOnAnotherClustersDirectoriesServesNothingThoughItsTwinIsSilent`, `TestAnotherClustersDirectoryIsRefusedAndNothingChanges`, `TestDirectoriesFromBeforeClustersHadNamesAllImplyOne`.
