# CONN-1454: A blank first row made no claim

**Fixed.** Found by a test of [CONN-606's fix](CONN-606-a-file-gains-an-identity-in-a-cut.md) on real processes.

**How it showed.** It was filled in, and sent to the other side of a cut. 20 rows counted as 39.

**Cause.** Only the first row that held something was looked at.

**Fix.** The very first is.

**Cost.** That of CONN-606.

**Test.** The case "has a blank first row filled in" of `TestAFileIsSentInOneWayThoughTheRegionsAreCutOff`, which failed without the fix.
