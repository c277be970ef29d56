# REP-10: No pattern could read `1/5/2027`

**Fixed.** Found at 49e901c7.

**How it showed.** It was refused under `%m/%d/%Y`. And `%H:%m:%S` read minutes as the month.

**Cause.** Directives were replaced by a Go layout's, unchecked.

**Fix.** C's `strptime` reads the pattern, which must name each field once. See [files.md](../files.md).

**Shown by** `TestATimeIsReadAsStrptimeReadsItOrRefusedWithTheCause` and `TestAPatternThatCannotBeRightIsRefused`.
