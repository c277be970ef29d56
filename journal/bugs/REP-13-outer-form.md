# REP-13: A file's separator, encoding or compression was neither read nor named

**Fixed.** Found at 49e901c7.

**How it showed.** Tabs gave "no column has that heading", and a policy with a byte order mark "invalid value".

**Cause.** Each reader took plain UTF-8, and CSV only commas.

**Fix.** `internal/platform/textfile` reads gzip and byte order marks for all of them, and names other formats. The separator is the one that gives the mapping its columns. See [files.md](../files.md).

**Shown by** `TestAFileAsPeopleSaveItReadsLikeACleanOne`, `TestAFileThatCannotBeReadIsRefusedWithTheCause` and `TestAPolicyIsReadAsWindowsSavesIt`.
