# LOG-20: disks from before the twin's rebuild had status blame the twin

**How it showed.** The west was rebuilt, and later the east started on a backup from before that. The west stopped taking events, and both regions asked for its rebuild, which said to empty its disks.
That would have destroyed all that came after the backup.

**Cause.** The east knew another life of the west than the one that it heard, and each took that to mean that the west had lost its data. The fix of [PROM-6](PROM-6-old-disks-acknowledge.md) compared rebuilds only if the old disks were the rebuilt region's.

**Fix.** Whenever two open logs don't know each other, the one that knows of the later rebuild goes on. The other is superseded: it passes on what it has acknowledged and never had confirmed, and is rebuilt in place.

**Cost.** None. As within a region, a rebuild is the operator's choice of a history: disks that a restore gave up are superseded by the twin that was refilled from the backup.
While the refused region runs an older program, its own status still blames the twin, whose `region rebuild` refuses.

**Tests.** `TestARegionOnDisksFromBeforeItsTwinsRebuildIsTheOneToBeRebuilt`, and the scenario `disks_from_before_twins_rebuild`.
