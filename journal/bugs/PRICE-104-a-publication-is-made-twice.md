# PRICE-104: A publication is made twice

**How it showed.** A run of random policies found rows repeated in the history, the export and a stream.

**Cause.** A stirred cell with no slot got one from its first signal, in the same pass, and was priced both as changed and as silent.

**Fix.** `priced.changes` leaves out a silent cell that the windows report. Parsing a step, and reading a segment, drop a repeat, so stored histories are mended too.

**Cost.** None to speak of.

**Tests.** `TestAStirredCellThatGetsItsFirstSignalIsSeenOnce` and `TestAQuoteThatAStoredStepHasTwiceIsGivenOnce` in internal/pricing/publisher. `TestARecordThatASegmentHasTwiceIsGivenOnce` in internal/pricing/history.
