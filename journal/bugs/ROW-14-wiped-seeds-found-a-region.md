# ROW-14: seeds that were wiped while the other nodes were down founded a new region

**How it showed.** In a region of seven, the three seeds started on empty directories while the other four were down. They founded a region, which the twin refused, and so took no event.
But status asked for a rebuild, also once the four were back, and that would have dropped what only they held.

**Cause.** The seeds know of no other nodes, so to them this is a region that lost every disk, which must be founded again. Status went only by the logs of the new region.

**Fix.** The founding can't be prevented, and harms nothing: the new region has [no name](STATE-2-two-clusters-merge.md), and it and the old nodes refuse each other.
A stranger of the same region that has the twin's name is now known for what it is (`Guard.Elders`). While one is heard, status names it and asks for no rebuild, so `region rebuild` waits.
If the old nodes stay down, a rebuild is the operator's word that their disks are lost.

**Cost.** To rebuild a region beside a node that still runs on its old disk, that node must first be stopped or emptied. The twin's status still advises the rebuild, which then waits.

**Test.** `TestSeedsThatAreWipedWhileTheOthersAreDownDisplaceNothing`.
