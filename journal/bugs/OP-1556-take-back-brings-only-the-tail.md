# OP-1556: the runbook says that `region take-back` undoes a restore

**Fixed.** Found by a test of `region take-back` on real processes.

**How it showed.** 20 events were sent after the backup, and then 6 million others. After the restore the command exited with 0, and none of the 20 counted.

**Cause.** The runbook promised "the events from after the backup". The log had trimmed these, so they were in no file.

**Fix.** The runbook, the command's help and its last line say what the files hold, and that senders must resend. What the command does is unchanged.
It can't bring those events back: a checkpoint has their sums and no identities, so adding it would count every resent event twice.
Exiting with 1 for a trimmed log was ruled out. Nearly every log is trimmed, so the code would no longer say whether the files can be deleted.

**Cost.** None. The sentence was never released.

**Test.** None, as only text changed.
