# CONN-1452: The events' names were no part of a file's way

**Fixed.** Found by a test of [CONN-606's fix](CONN-606-a-file-gains-an-identity-in-a-cut.md) on real processes, which had reopened it.

**How it showed.** Each side of a cut got two events, with names in another order. 20 rows counted as 40.

**Cause.** Only their number was claimed.

**Fix.** The names are claimed as an identity is.

**Cost.** 24 more pages for such a file. An unused event can no longer be renamed once the file is begun.

**Test.** The case "has an event renamed" of `TestAFileIsSentInOneWayThoughTheRegionsAreCutOff`, which failed without the fix.
