# EDGE-4: `twinsurge send` counted records twice, and stored an unfinished row

**Open.** Found at 03d6772, and fixed but for a heading that begins with a digit.

**How it showed.** A file was sent again once its mapping had been mended, and 900 ride requests counted as 990. With `--source`, a row whose writer had flushed only `12` of `1250` was stored so, for good.

**Cause.** A seq was the event's place among the events, so each record that became an event shifted all later ones. And a last row was taken without its newline.

**Fix.** A seq is the record's place, and a batch ends at each gap. With `--source`, a last line that has no newline is left for the next run, unless it is a whole object of JSON.
Mistimed records then no longer stop the run, since the start of a growing file becomes too old: the rest are stored, and the command fails at the end.

**Cost.** A file with dead letters or skipped records has other identities than earlier releases gave it, so it must not be sent by both within `--max-age`. That is [EDGE-14](EDGE-14-file-sent-by-two-releases.md). Other files keep theirs.
Each gap makes a batch.

Under a mapping with `columns`, a file's row of headings is a dead letter. At first it took a place, so giving or dropping `columns` shifted every seq by one.
A first row that makes no event, and has no field that begins with a number, now takes none (`TestARecordsPlaceIsTheSameWithAndWithoutColumns`).

**What is left.** Headings of which one begins with a digit still take a place under `columns`. So if such a file is sent both with and without them, every seq shifts by one, and a record can count twice.
`TestAHeadingThatBeginsWithADigitTakesNoPlace` shows the shift.

**To try.** Take a first row for headings unless a field is wholly a number or an H3 index. That would narrow the case, and leave a heading such as `2026`.

**Shown by** `TestAFileThatIsSentAgainWithAMendedMappingCountsOnce`, `TestAGrowingFilesUnfinishedRowIsLeftForTheNextRun` and `TestAGrowingFilesOldStartDoesNotKeepItsNewRowsOut`.
