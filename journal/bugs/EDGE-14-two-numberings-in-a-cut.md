# EDGE-14: An old and a new send could number one file in two ways

**Found** by a review of the assumptions.

**How it showed.** By reading: each gives the file to its own region in a cut, and its events count twice.

**Cause.** A silent twin was taken to have nothing of the file.

**Fix.** In a cluster that was upgraded from version 3 or earlier, a file with dead letters or skipped records isn't begun while the twin is silent.

**Cost.** Such a file waits for the link.

**Test.** `TestAnUpgradedClusterCountsNothingTwiceThatAnEarlierReleaseSentAcrossACut`.
