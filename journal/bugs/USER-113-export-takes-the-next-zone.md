# USER-113: `export --zone LAT,LNG` took the next zone

**Found** by a test of plain use, at 263c8dce.

**How it showed.** At resolution 8, the export of a surging place at a zone's edge wrote nothing, and succeeded.

**Cause.** The command assumed resolution 9.

**Fix.** It uses the cluster's. See [USER-103](USER-103-commands-act-on-other-cells.md) for the rest of that change, and its cost.

**Test.** `TestACommandActsOnWhatItWasGivenAndSaysWhatIsNotKnown`.
