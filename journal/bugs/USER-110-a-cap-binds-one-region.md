# USER-110: A cap bound one region, with no warning

**Found** by a test of plain use, at 263c8dce.

**How it showed.** A cap in the first 2 s of a cut gave no warning, and `cap lift` never did.

**Cause.** The warning went by `partial`.

**Fix.** The command asks the other region for the change, and warns unless that shows it within 2 s. See [USER-103](USER-103-commands-act-on-other-cells.md) for the rest of that change, and its cost.

**Test.** `TestACommandActsOnWhatItWasGivenAndSaysWhatIsNotKnown`.
