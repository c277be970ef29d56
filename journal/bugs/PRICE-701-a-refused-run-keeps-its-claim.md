# PRICE-701: A run that lost a file's spacing passes when it is repeated in a cut

**Fixed.** Found by a test of the fix for CONN-605 on real processes.

**How it shows.** 39 of 20 records counted.

**Cause.** Its claim stayed, and a file that was begun and claimed wasn't checked for rivals.

**Fix.** Beside a rival, a mapping with several events goes on only once both regions' batches are known to fit it.

**Cost.** Some questions at each run.

**Test.** `TestAGrowingFileCountsOnceThoughItsFirstRowFitsTwoWaysOfSendingIt`.
