# STATE-34: Wiped seeds could found their region again while the rest of it ran

**How it showed.** `TestSeedsThatAreWipedWhileTheOthersAreDownDisplaceNothing` failed once. It had started a region's three seeds on empty directories, as status advises, while four other nodes had the region's data.
One seed founded the region again, and was refused as a stranger from then on (P49). Nothing was lost.

**Cause.** Wiped seeds know only each other. The region's planner calls on silent nodes once a second, and the seeds could elect a planner and found a region in 0.7 s.

**The first fix** had a planner without a plan wait 3 s if the twin had known its region. A slower call still lost the race.

**Fix.** [An empty region makes no plan until an operator orders it](../founding.md). Even then its planner first asks every member of the twin's copy of the last plan, and takes the plan of any that answers.

**Test.** `TestWipedSeedsRejoinARegionThatHasGoneOnWithoutThem` in internal/cluster/coordinator. It failed now and then after the first fix, and had a race of its own:
it waited until each seed had received a plan, and then read the view that the node is given after an fsync, which could still be empty. It now waits for the view, and holds the planner's call back for longer than those 3 s.
