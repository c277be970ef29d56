# LOG-603: Slow disks elect no leader

**Fixed.** Found by a test of the fix for LOG-107 on real processes. 263c8dce has it too.

**How it shows.** With every sync taking 1.8 s, a log had no leader after any change of leader.

**Cause.** A vote waited for its term to be saved, which took longer than an election may.

**Fix.** A vote waits only for the entries. No voter comes back under its ID, so none can vote twice in a term.

**Cost.** None.

**Test.** `TestSlowDisksElectALeader`.
