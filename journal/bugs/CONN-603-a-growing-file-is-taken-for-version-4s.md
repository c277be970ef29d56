# CONN-603: A growing file is taken for version 4's

**Fixed.** Found by a test of the fix for OP-501 on real processes, which had caused it.

**How it shows.** 39 of 20 records counted, with no program of version 4.

**Cause.** A first run whose rows both readings spell alike didn't record its reading.

**Fix.** Whichever run begins a file records that.

**Cost.** One more question before a file with identities is sent.

**Test.** `TestAGrowingFileCountsOnceThoughItsFirstRowFitsTwoWaysOfSendingIt`.
