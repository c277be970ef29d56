# OP-503: The same, with a time in the identity

**Found** by a check of the upgrade on real processes.

**How it showed.** 200 of 100 counted, with no clash.

**Cause.** As [OP-502](OP-502-a-file-in-an-upgrade.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `TestWhatVersion4BeganIsFinishedUnderItsReading`.
