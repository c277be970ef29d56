# CONN-1453: Version 4 wasn't shut out of a file with several events

**Fixed.** Found by a test of [CONN-606's fix](CONN-606-a-file-gains-an-identity-in-a-cut.md) on real processes, which had reopened it.

**How it showed.** In a cut, its `send` gave the other region one event a row, or a mended first row. 20 rows counted as 39.

**Cause.** The claim that it heeds was made only where the readings differ.

**Fix.** Every way by places but the plain one makes it.

**Cost.** Version 4 refuses such a file under the same mapping too.

**Test.** The case "gains events after version 4, in reverse" of `TestAFileIsSentInOneWayThoughTheRegionsAreCutOff`, which failed without the fix.
