# REP-9: A trip at 0,0 counted in the Atlantic

**Fixed.** Found at 49e901c7.

**How it showed.** A row of a taxi file without a GPS fix made an event.

**Cause.** 0,0 is within the range of degrees.

**Fix.** In a file or a mapped topic such a record doesn't fit. The API still takes the point. See [files.md](../files.md).

**Shown by** `TestOnlyTwoZerosAreNoPosition` and `TestAFileThatAnEarlierReleaseReadOtherwiseIsFinishedAndCountsOnce`.
