# LOG-55: A founder of an added log stays astray

Seed 510009294 was stuck at 21d575b4. Nothing was lost, but status named two histories until an operator emptied a disk.

**Cause.** An added log was founded, and two of its three disks went back to the first entry, which has no roster. The plan then replaced the third founder, so the two held an election without it, under the same lineage.
The third had applied other entries. Such a stray gave way only to a history that an operator had chosen, and no operator attends an added log's founding.

**Fix.** A stray that never opened gives way to the leader of a later history that the twin has admitted, as a replica of another lineage already did.
Only entries with a commit time acknowledge anything, and `neverOpened` finds none, applied or not. A damaged log never counts as unopened.

**What is left.** An unopened stray whose history is the later one still waits. The earlier one's leader may have been replaced without knowing it, and would then recruit a lagging replica of the right log. That is [LOG-58](LOG-58-a-later-unopened-stray-waits.md).

**Cost.** None was recorded.

The test is `TestAStrayGivesWayUnaskedOnlyIfItNeverOpenedAndTheOtherLogIsAdmitted` in internal/log/quorum.
