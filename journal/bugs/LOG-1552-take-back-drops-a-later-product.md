# LOG-1552: `region take-back` reports nothing of what it leaves out after a restore

**Fixed.** Found by a test of `region take-back` on real processes.

**How it showed.** A product was added after the backup and got 20 events. After the restore it was added again. The command counted none, exited with 0, and status stopped naming the files.

**Cause.** The events were left out because their number had been declared since. They weren't reported because the twin had confirmed them, and a restored region keeps its incarnation.
The same hid events with no outline, and those that a range may have counted. The courier also ignored what was left out of a file that had once been taken whole, though a restore may have come since.

**Fix.** Under an order, only an entry that the leader's own log has applied counts as held. The courier's exception is gone.
An order also takes an event whose number was declared again under the name that it had in the file. All 20 now count.

**Cost.** Where the outline doesn't reach, the command exits with 1 and status names the files, even if all their events count.

**A lead of the same test.** A hand-over with an unknown product once didn't end for 80 s. A leader kept one wait for names, which two logs of different incarnations restarted in turn for ever. Each now has its own.
That was shown in a unit test; it is not known to be what that run met.

**Tests.** `TestAfterARestoreAnEventIsTakenBackOrReported` and `TestTwoLogsDoNotProlongEachOthersWaitForNames` in internal/log/recovery, and `TestFilesThatWereTakenAreNamedAgainIfAnOrderLeavesEventsOut` in internal/log/shard. Each was seen to fail without the fix.
