# LOG-1106: The rebuild that status asks for voids a handover

**Fixed.** Found by the check of the operator's tools on real processes, at 503877a2.

**How it showed.** Abandoned nodes returned while the log that replaced theirs was refused. After the rebuild, none of their 20 events counted.

**Cause.** Only an admitted leader takes a handover, and the rebuild that admits one outdated the files.

**Fix.** That of [LOG-1104](LOG-1104-a-later-disk-undoes-a-restore.md): they are of the predecessor. Such a disk may now return after strayed ranges were accepted, so those keep [their note of what they had counted](LOG-704-both-regions-lose-entries.md).

**Cost.** None.

**Test.** `TestAbandonedNodesThatReturnBeforeTheRebuildHandOverAfterIt`. It was seen to fail without the fix.
