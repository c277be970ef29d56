# STATE-32: A log that had just started over got no leader after a power cut

**How it showed.** Seed 303966 at 3ed847be. A region of five started over for a rebuild, and lost power before its twin had begun to refill one of its logs.
That log never had a leader again, and status said that its disks were ahead of the checkpoints, and offered `region abandon --lost-entries`. Nothing was lost.

**Cause.** A log writes nothing between starting over and being refilled, so no disk said that its last entry was committed. The restarted replicas showed the old incarnation.
The ranges had gone on to the twin's checkpoints, because the other logs were being refilled. Since 21fba593 ([STATE-18](STATE-18-later-disk-wins-a-restored-log.md)) every candidate waits
to hear of copies that its log goes on from, and judged that by what it had applied.

**Fix.** A candidate doesn't wait if an entry that it has yet to apply starts the log over. One that has applied that entry never did wait: it needs no checkpoint.

**Cost.** A candidate that waits reads its unapplied entries at each survey.
A node that a restore leaves on a disk from just after its log started over now wins the election, and empties the restored log, as one from a little later already did. Every node must then be restored again: see [STATE-18](STATE-18-later-disk-wins-a-restored-log.md).

**Test.** `TestALogThatHasJustStartedOverGoesOnAfterAPowerCut` in internal/harness/sim.
