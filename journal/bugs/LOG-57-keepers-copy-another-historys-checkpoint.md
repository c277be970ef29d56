# LOG-57: Keepers copy a checkpoint of another history over their own

**Open.** It is what is left of LOG-51.

**How it shows.** After a restore, and before the twin is rebuilt, a node starts on its later disk. A plan then moves a range, so that the nodes with its good copies are only keepers.
In a script, no node served that range again, and the twin's rebuild didn't end. No random seed has shown it.

**Cause.** A keeper fetches the latest checkpoint, and never asks the logs whether they go on from that.

**Tried.** Nothing. The backup still has the range, so the restore can be done again.

**Shown by** `TestKeepersHoldOnToTheirCheckpointsBesideThoseOfAnotherHistory` in internal/harness/sim.
