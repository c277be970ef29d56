# LOG-601: A second pledge drops the first oath

**Fixed.** Found by a test of the fix for LOG-104 on real processes.

**How it shows.** Two winners in a row died as they won. The other two nodes then waited for the second.

**Cause.** A replica keeps one oath, and the IDs that the roster names were in the first.

**Fix.** If a survey finds every elector under one oath, its IDs go into the next. A first try asked only for most of them, and models/restart.pml lost an entry under it.

**Cost.** One more field in a ballot.

**Test.** `TestTwoOfThreeGoOnIfWinnerAfterWinnerDies`.
