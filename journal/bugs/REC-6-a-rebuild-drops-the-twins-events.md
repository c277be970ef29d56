# REC-6: A rebuild drops events that only its disks hold of the twin

**Partly fixed.** Found at 263c8dce, by a reading of the known limits.

**How it shows.** Each region had lost events that only the other held. The first rebuild dropped some.

**Cause.** A log that starts over handed back only its own region's events.

**Fix.** A log whose twin has lost events stops trimming while it has room, and [hands them over](../handing-over.md) when it starts over. What was trimmed earlier stays lost. See also [LOG-704](LOG-704-both-regions-lose-entries.md).

**Cost.** Disk, until that rebuild.

**Test.** `TestARebuildKeepsWhatTheLogHoldsOfItsTwins`.
