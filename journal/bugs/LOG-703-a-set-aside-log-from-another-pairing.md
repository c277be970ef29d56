# LOG-703: A leader takes a set-aside log of another pairing

**Fixed**, before it landed. Found by a test of the first fix for LEAD-106 on real processes.

**How it showed.** It is the third of three finds whose symptoms were recorded together, under [LOG-701](LOG-701-set-aside-logs-undo-a-restore.md). The record doesn't say which was this one's.

**Cause.** Any log from before a rebuild was taken.

**Fix.** A leader takes unasked only its own log's predecessor. [LOG-1104](LOG-1104-a-later-disk-undoes-a-restore.md) narrowed the first rule to that.

**Cost.** The events of other disks need `region take-back`.

**Test.** None of its own. `TestADiskThatSawTheBackupRunUndoesNoRestore` covers the rule.
