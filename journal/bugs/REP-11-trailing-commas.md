# REP-11: Columns that the mapping doesn't name refused a file

**Fixed.** Found at 49e901c7.

**How it showed.** Rows that ended in `,,` were refused. So were two empty or equal headings, and a heading such as `5`.

**Cause.** Every column was checked, whether it was read or not.

**Fix.** Empty fields past the headings are ignored if the first rows agree on how many, and only the columns that are read need headings of their own. A row with values past the headings, or too few fields, still doesn't fit, since its fields may have moved. See [files.md](../files.md).

**Shown by** `TestAFileAsPeopleSaveItReadsLikeACleanOne`.
