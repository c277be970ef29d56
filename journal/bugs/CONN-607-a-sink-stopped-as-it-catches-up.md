# CONN-607: A sink that is stopped as it catches up skips the other ranges' backlog

**Fixed.** Found by a test of the fix for CONN-118 on real processes, which had caused it.

**How it shows.** After retention, 91 of 192 publications were never written.

**Cause.** Each start took all before the newest publication written to have expired.

**Fix.** The bookmark keeps that bound, which rises only if retention has removed more.

**Cost.** Two fields in the bookmark.

**Test.** `TestARestartBlamesRetentionOnlyIfThatHasRemovedMore`.

**Without a bookmark** it was still there, as a review had guessed. The bound was then the time of each partition's first record, which is far too late if that record belongs to the backlog.
Each record now has the header `previous_ms`, the time of the write before it in its partition, and the bound comes from that. It costs 26 bytes a record. Test: `TestASinkWithNoBookmarkKeepsItsBacklogUnderRetention`.
