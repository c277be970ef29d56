# JUDGE-13: The simulated operator takes a region for emptied that never was

Seed 1512007388 ended at 6dc3156d with the west's log refused and drained, and never told to start over. The operator had earlier drained the east, and given the order to start over to a node that was down.
It held the east for empty until that was healthy again. But a log was being added, which waited for the west's rebuild.

The operator now goes on in that state, if the order can no longer arrive and the twin's status shows every log paired and none refilled. The seed then recovers, with no new excuse and no longer limit.

**Cost.** None to the product: only its tests changed.

The test is `TestARegionIsRebuiltFromATwinWhoseOrderToStartOverWasLost`.
