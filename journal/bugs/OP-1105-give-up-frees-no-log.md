# OP-1105: Giving up a twin that was last on old disks frees nothing

**Fixed.** Found by the check of the operator's tools on real processes, at 503877a2.

**How it showed.** 81 MiB of log stayed, where the control went from 80 to 6.

**Cause.** [REC-6](REC-6-a-rebuild-drops-the-twins-events.md)'s fix stops trimming for a twin that has lost events, and overlooked that order.

**Fix.** The order ends that too.

**Cost.** None.

**Test.** `TestALogKeepsNothingForATwinOnOldDisksThatIsGivenUp`. It was seen to fail without the fix.
