# CONN-2502: `send` takes a slow region for one that is out of reach

**Found by** `TestAFileIsSentInOneWayThoughTheRegionsAreCutOff`, under the race detector on busy cores. Two of its 17 files were refused, though both regions could be reached. Nothing was sent or lost.

**Cause**, by reading. In a cut, `send` gave each region 2 s to be dialled and to list a page.

**Fix.** It waits 5 s, which is as long as a node may hold a request. A slower region is still refused, with the same advice.

**Cost.** The refusal comes 3 s later when a region really is out of reach.

**Test.** `TestASlowRegionIsNotTakenForOneOutOfReach`.
