# OP-301: Going back to 263c8dce by a backup lowers epochs

- **Found by** the check of the fixes to restores, on real processes.
- **Showed as** a term that fell from 1202772609 to 1105999581, when version 5 restored a backup and 263c8dce then did.
- **Cause.** A restore's term now gains four a second since 2026, so it is ahead of any that the old release draws from its clock.
- **Not fixed,** as the old release can't change. The upgrade guide now has the operator give its rebuild `--after`. With that, on real processes, the term went from 1202777693 to 1202777727.
- **Test.** None in CI.
