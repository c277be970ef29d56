# REV-122: "Try again" is the default for what can never succeed

**Fixed.** Found at 263c8dce, by a review of the code. GATE-106 and REV-101 have the clients' and the budgets' parts.

**How it shows.** A node's loops met the same error for ever, and status named only what followed, such as "no leader" on read-only disks.

**Cause.** Each loop only logged its error.

**Fix.** The node watches its own log. A warning with an error that has recurred for a minute is a problem in status, so a new loop needs no code for that.

**Cost.** A lock for each warning.

**Tests.** `TestAFailureIsListedFromItsSecondMinuteUntilItEnds` and `TestStatusNamesALoopThatKeepsFailing`.
