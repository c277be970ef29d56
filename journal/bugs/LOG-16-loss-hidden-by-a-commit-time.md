# LOG-16: a loss went unnoticed where another entry had the same commit time

**How it showed.** The simulator's fault "override in a cut with a slow clock" found it, in about one seed in two hundred. After the heal the region's reads lacked acknowledged events under fresh watermarks, until the digests found the difference.

**Cause.** The twin names the last entry with events that it has from this log, by its commit time, and the log looks for that. With a slow clock it passes through the lost entries' times again, and one of its own fell on that millisecond.

**Fix.** Nothing is shipped from an election until the twin has answered, so an entry from since then can't be the twin's, whatever its time (`lossShownBy`). It costs nothing.

**Test.** `TestALossIsFoundThoughAnotherEntryHasTheSameCommitTime`.
