# CONN-504: The sink reported no gap in a range without records

**Found** by a check of the clients and connectors on real processes.

**How it showed.** 31 of 32 publications had expired, with no warning.

**Cause.** A scan without a cursor is never `skipped`.

**Fix.** The history's start is held against the bookmark.

**Cost.** None.

**Test.** `TestTheSinkEndsASurgeWhoseEndHasExpired`.
