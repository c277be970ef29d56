# PRICE-106: `zone move LAT,LNG` moved the next zone

**Found** by a test of prices on real processes, at 263c8dce.

**How it showed.** At resolution 7, near a zone's edge, the move exited 0 and the place kept its owner. `export` gave no rows.

**Cause.** The commands assumed resolution 9.

**Fix.** They use the cluster's. See [USER-103](USER-103-commands-act-on-other-cells.md) for the rest of that change, and its cost.

**Test.** `TestACommandActsOnWhatItWasGivenAndSaysWhatIsNotKnown`.
