# OP-1651: A late answer could end a growing gap

**Fixed. Found by** a reading of [OP-601](OP-601-a-rebuilds-gap-does-not-grow.md)'s fix. It was not seen on real processes.

**Cause.** A node's word that it holds no other history counted for 2 s from its arrival. One that had been delayed could end a gap after the abandoned log had taken that node in.

**Fix.** The answer repeats the asker's uptime, and counts for 2 s from then.

**Cost.** `RivalCheck` has one more field. While round trips within a region take over 2 s, a gap goes on growing.

**Test.** `TestANodesWordIsAsOldAsTheQuestion` fails without the fix.
