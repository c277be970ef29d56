# STATE-34: Wiped seeds could found their region again while the rest of it ran

**How it showed.** `TestSeedsThatAreWipedWhileTheOthersAreDownDisplaceNothing` failed once. It had started a region's three seeds on empty directories, as status advises, while four other nodes had the region's data.
One seed founded the region again, and was refused as a stranger from then on (P49). Nothing was lost.

**Cause.** Wiped seeds know only each other. The region's planner calls on silent nodes once a second, and the seeds could elect a planner and found a region in 0.7 s.

**Fix.** If the twin has known a plan of the region, a planner that has none waits 3 s before it founds one, and so hears that call first.

**Cost.** A region that has lost every disk is founded 3 s later. A new cluster doesn't wait. No format or message changes.

**What it doesn't cover.** If the twin doesn't answer either, or the call takes longer, the seeds can still found the region again. Status then names the nodes that have its data, and the step to take, as before.

**Test.** `TestWipedSeedsRejoinARegionThatHasGoneOnWithoutThem` in internal/cluster/coordinator. It goes by a race, and failed in 4 of 12 runs without the fix.
