# LOG-57: Keepers copy a checkpoint of another history over their own

**Fixed.** It was what is left of LOG-51.

**How it shows.** After a restore, and before the twin is rebuilt, a node starts on its later disk. A plan then moves a range, so that the nodes with its good copies are only keepers.
In a script, no node served that range again, and the twin's rebuild didn't end. No random seed has shown it.

**Cause.** A keeper fetches the latest checkpoint, and never asks the logs whether they go on from that.

**Fix.** A keeper with a sound checkpoint copies only from a replica that is running the range. That alone was not enough: the new replicas took the latest, and its refusal counted against every earlier one.
So a replica that has been refused for an interval goes back to an earlier checkpoint, if a keeper has the one that it drops.

**Cost.** While no replica runs a range, its keepers don't bring each other up to date.

**Test.** `TestKeepersHoldOnToTheirCheckpointsBesideThoseOfAnotherHistory` in internal/harness/sim.
