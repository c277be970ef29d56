# CI-101: A starting node took the time of whichever region it heard first

**Found by** a run of .ci/run on 263c8dce, in `TestARegionThatStartsWithItsClocksAheadIsHeldByItsTwin`. A node of a region whose clocks were 8 hours ahead acknowledged sound events, once in about 32 runs. On two cores, status never gave the expected reason in 3 runs of 4.

**Cause.** A node that has never been in step follows the majority of the clocks that it has read. If the other region's three answered before its own two peers, they were that majority. The node then kept another time than its region, for good, since three against three moves nobody.
In the test that time was the right one. With the roles exchanged, a sound node that restarts beside a slow twin takes the twin's wrong time.

This was traced by reading, and shown in the unit test. The order of the readings in the failed run is not known.

**Fix.** A node follows no other time while every clock that it has read in its own region agrees with it (`Steady.Adjust`). The test on real processes is unchanged.

Dropping the direction from the rule on steps forward was the other option. Two nodes of three that start ahead would then no longer be put right by the third and the twin.

**Cost.** A region of one node that starts ahead is now held by its twin, as a larger one is, until its clock is put right.

**Test.** `TestARegionKeepsOneTimeWhomeverItsNodesHearFirst` in internal/platform/clock. Without the fix the clock ends 8 hours slow.
