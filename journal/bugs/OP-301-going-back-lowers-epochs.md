# OP-301: Going back to 263c8dce by a backup lowers epochs

- **Found by** the check of the fixes to restores, on real processes.
- **Showed as** a term that fell from 1202772609 to 1105999581, when version 5 restored a backup and 263c8dce then did.
- **Cause.** The fix of OP-103 had a restore's term gain four a second, so it was ahead of any that the old release draws from its clock.
- **Fix.** One a second again. No other pace lets each release pass the other's restores.
- **Cost.** In a restored cluster, the clock pays for a stride in 32 s, and not 8.
- **Test.** `TestARestoreByVersionFourWouldPassThisVersions`.
