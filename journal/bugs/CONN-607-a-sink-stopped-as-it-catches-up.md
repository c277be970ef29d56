# CONN-607: A sink that is stopped as it catches up skips the other ranges' backlog

**Fixed.** Found by a test of the fix for CONN-118 on real processes, which had caused it.

**How it shows.** After retention, 91 of 192 publications were never written.

**Cause.** Each start took all before the newest publication written to have expired.

**Fix.** The bookmark keeps that bound, which rises only if retention has removed more.

**Cost.** Two fields in the bookmark.

**Test.** `TestARestartBlamesRetentionOnlyIfThatHasRemovedMore`.
