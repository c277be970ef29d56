# REP-12: The actor `1042.0` was refused

**Fixed.** Found at 49e901c7.

**How it showed.** pandas writes a column with gaps so. The API took it.

**Cause.** Actors were read with `ParseUint`.

**Fix.** Whole numbers are read from their digits, exactly. One that a float or a spreadsheet has rounded doesn't fit. See [files.md](../files.md).

**Shown by** `TestAWholeNumberIsReadExactlyOrNotAtAll`.
