# LOG-701: Logs that are set aside undo a restore

**Fixed.** Found by a test of the first fix for LEAD-106 on real processes, before that had landed. LOG-702 and LOG-703 have the same cause.

**How it shows.** A disk from after the backup lifted a cap, declared a signal and a false gap, and brought events back. In two scripts of the simulator, events counted twice.

**Cause.** Any log from before a rebuild was taken.

**Fix.** A leader takes only a log of its own pairing, or one that was kept for it at a rebuild.

**Cost.** The events of such disks need [`region take-back`](LOG-18-disks-away-past-the-age-limit.md).

**Test.** `TestAnOperatorCanAcceptStrayedCopies` in the simulator.
