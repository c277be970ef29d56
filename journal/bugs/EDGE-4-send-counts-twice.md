# EDGE-4: `twinsurge send` counts records twice, and stores an unfinished row

**Open.** Found at 03d6772.

**How it shows.** A file with dead letters is sent again after its mapping was mended: 900 ride requests count as 990. And a CSV row that is only partly written is stored as it is: a fare of 1250 counts as 12.

**Cause.** A seq is an event's place among the events, so each record that becomes an event shifts all later ones. And the reader takes a last row without its newline.

**Tried.** Nothing yet.

**To try.** Number by the record's place, and end a batch at each gap. With `--source`, leave a last line that has no newline for the next run.

**Shown by** `TestAFileThatIsSentAgainWithAMendedMappingCountsOnce` and `TestAGrowingFilesUnfinishedRowIsLeftForTheNextRun` in test.
