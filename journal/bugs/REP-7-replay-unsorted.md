# REP-7: A replay held due events behind a later row

**Fixed.** Found at 49e901c7.

**How it showed.** Three events that were due in the first 3 s waited ten minutes.

**Cause.** A replay went through the file in order, and slept at each row.

**Fix.** An unsorted file is sorted in runs before the replay starts, in bounded memory. See [files.md](../files.md).

**Shown by** `TestAReplayHoldsNoEventBehindALaterRow` and `TestAScheduleGivesEachEntryOnceAndNoneAfterALaterOne`.
