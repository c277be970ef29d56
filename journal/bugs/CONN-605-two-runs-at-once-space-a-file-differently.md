# CONN-605: Two runs at once space a file differently

**Fixed.** Found by a test of the fix for CONN-207 on real processes.

**How it showed.** Two runs of `send` began one file at once, under mappings with two and three events. It counted twice.

**Cause.** Neither looked for the other's claim once it had stored its own.

**Fix.** Each does, as in [CONN-604](CONN-604-a-begun-file-gains-an-event.md). [PRICE-701](PRICE-701-a-refused-run-keeps-its-claim.md) was left by that.

**Cost.** Some questions for each new file. Both runs may be refused, and the file then needs a `--source` of its own.

**Test.** `TestARunThatIsOvertakenIsRefusedAndTheOtherCanBeRepeated` in internal/connector/trace, and `TestRivalRunsOfSendAtOnceCountAFileOnceAtMost` on real processes.
