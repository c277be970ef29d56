# EDGE-4: `twinsurge send` counted records twice, and stored an unfinished row

**Fixed.** Found at 03d6772.

**How it showed.** A file was sent again once its mapping had been mended, and 900 ride requests counted as 990. With `--source`, a row whose writer had flushed only `12` of `1250` was stored so, for good.

**Cause.** A seq was the event's place among the events, so each record that became an event shifted all later ones. And a last row was taken without its newline.

**Fix.** A seq is the record's place, and a batch ends at each gap. With `--source`, a last line that has no newline is left for the next run, unless it is a whole object of JSON.
Mistimed records then no longer stop the run, since the start of a growing file becomes too old: the rest are stored, and the command fails at the end.

Under a mapping with `columns`, a file's row of headings is a dead letter, and giving or dropping `columns` must not shift the seqs. So the row alone decides whether it takes a place.
A first row takes none if no field of it is an H3 index or a latitude, since no mapping can then make an event of it. Any other takes one, even where it serves as the headings.
An earlier rule went by whether a field began with a digit, and a heading such as `2nd stop` shifted every seq by one.

**Cost.** A file with dead letters or skipped records has other identities than earlier releases gave it: see [EDGE-14](EDGE-14-file-sent-by-two-releases.md) and [EDGE-17](EDGE-17-send-refuses-gaps-before-version-3.md). Other files keep theirs.
Each gap makes a batch.

**Shown by** `TestAFileThatIsSentAgainWithAMendedMappingCountsOnce`, `TestAGrowingFilesUnfinishedRowIsLeftForTheNextRun`, `TestAGrowingFilesOldStartDoesNotKeepItsNewRowsOut`,
`TestARecordsPlaceIsTheSameWithAndWithoutColumns` and `TestAHeadingThatBeginsWithADigitTakesNoPlace`.
