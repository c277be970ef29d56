# LOG-1554: `region take-back` misses files that were put back

**Fixed.** Found by a test of `region take-back` on real processes.

**How it showed.** Files were moved elsewhere, as status suggests, and put back. The command exited with 0, and none of their 20 events counted until the node restarted.

**Cause.** The courier listed its directory again only while it knew of untaken files. A node with no replica of that log had no courier at all, and answered that it was done.

**Fix.** An order is done only after a listing that began after it, also on a node with no replica. A courier that has had an order goes on listing.

**Cost.** One listing of such a directory every few seconds. Status names files that are put back only after the command or a restart.
Listing every directory that has ever had such files was tried. `TestAnOperatorCanAcceptStrayedCopies` then ended with "no node can read", for a cause that was not found, so that was left out.

**Test.** `TestFilesThatArePutBackAreTakenBack` in internal/log/shard, for a running, a restarted and a retired replica. It was seen to fail without the fix.
