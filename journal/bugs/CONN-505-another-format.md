# CONN-505: A sink with another format wrote the history again

**Found** by a check of the clients and connectors on real processes.

**How it showed.** A version went from 32 to 1.

**Cause.** It passed over the records that it couldn't decode.

**Fix.** It reads both formats.

**Cost.** None.

**Test.** `TestASinkWithNoBookmarkRepeatsNothingOnAnExpiredTopic`.
