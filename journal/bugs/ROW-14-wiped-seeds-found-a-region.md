# ROW-14: seeds that were wiped while the other nodes were down founded a new region

**How it showed.** In a region of seven, the three seeds started on empty directories while the other four were down. They founded a region, which the twin refused, and so took no event.
But status asked for a rebuild, also once the four were back, and that would have dropped what only they held.

**Cause.** The seeds know of no other nodes, so to them this is a region that lost every disk, which must be founded again. Status went only by the logs of the new region.

**Fix.** [The seeds make no plan until an operator orders it](../founding.md). Status names the nodes that the twin remembers, and the seeds take the plan of any that returns.
If the old nodes stay down, a rebuild is the operator's word that their disks are lost. An earlier fix let the seeds found a region, and kept it apart from the old nodes.

**Cost.** To rebuild a region beside a node that still runs on its old disk, that node must first be stopped or emptied.

**Test.** `TestSeedsThatAreWipedWhileTheOthersAreDownDisplaceNothing`.
