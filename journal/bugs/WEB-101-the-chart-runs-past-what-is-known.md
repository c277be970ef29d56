# WEB-101: The chart ran past what was known

**Found by** a check of the console in Chromium, at 263c8dce. With the owner dead after a cut, a solid line at 3.9 ran to the present, though a cap had lowered the price.

**Cause.** `readSeries` ignored `partial`. So did the cell's panel, the map and the list of surges.

**Fix.** A partial history's lines end at its last publication, with a note. The other three mark a partial price.

**Cost.** None was recorded.

**Test.** `TestConsoleShowsNothingAsWhatItIsNot` in test/, in Chromium.
