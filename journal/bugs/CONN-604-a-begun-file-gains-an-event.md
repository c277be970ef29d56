# CONN-604: A file's spacing isn't always claimed

**Fixed.** Found by a test of the fix for CONN-207 on real processes. CONN-605 is the second case.

**How it shows.** A growing file whose only stored row fitted two mappings counted twice in a cut. So did two runs at once, with two and three events.

**Cause.** A file that was begun needed no claim, and a claim was not read again after it was stored.

**Fix.** Every file claims its spacing, and then looks for a rival claim.

**Cost.** One reservation and some questions for each new file. Two rival runs may both be refused; the file then needs a `--source` of its own.

**Test.** `TestAGrowingFileCountsOnceThoughItsFirstRowFitsTwoWaysOfSendingIt`. `TestARunThatIsOvertakenIsRefusedAndTheOtherCanBeRepeated` in internal/connector/trace has the two runs at once, and fails without the second look.
