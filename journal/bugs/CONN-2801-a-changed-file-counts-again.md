# CONN-2801: A file that gained a line counted again

**Fixed.** Found by a review of what miscounts under default settings.

**How it showed.** A file of 20 rides gained one and was sent again: 41 counted.

**Cause.** A file's source is a digest of its content.

**Fix.** `send` refuses a file that shares records with another. See [the design](../repeated-records.md).

**Test.** `TestAFileThatSharesRecordsWithAnotherIsFound` and `TestAFileThatHasChangedCountsNothingTwice`.
