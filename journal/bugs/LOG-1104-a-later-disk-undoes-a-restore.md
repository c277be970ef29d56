# LOG-1104: A disk that saw the backup run undoes the restore

**Fixed.** Found by the check of the operator's tools on real processes, at 503877a2.

**How it showed.** After a restore, one later disk of the west brought back 20 events from after the backup, with no notice.

**Cause.** [LOG-701](LOG-701-set-aside-logs-undo-a-restore.md)'s fix took any log that knew of a loss in its twin for one that was kept at a rebuild.

**Fix.** A log that starts over names its `predecessor`, and its twin records that. Only that incarnation is taken unasked, beside the present one. A restore begins on empty disks, and so names none. Nor does a log that a rebuild had already replaced.

**Cost.** Two optional fields in a pairing. Files that 503877a2 kept at a rebuild, and had yet to send, need `region take-back`.

**Test.** `TestADiskThatSawTheBackupRunUndoesNoRestore`. It was seen to fail without the fix.
