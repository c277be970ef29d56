# USER-103: A command acts on other cells than it was given, or on one region in silence (also USER-110, USER-113, PRICE-106)

**Fixed.** Found at 263c8dce, by tests of plain use and of prices on real processes.

| bug | how it showed | cause | fix |
|---|---|---|---|
| USER-103 | `policy set` with its areas in another order hid the rule, and its `max` | Lists of strings were compared | They are compared as sets of cells |
| USER-110 | A cap in the first 2 s of a cut gave no warning, and bound one region. `cap lift` never warned | The warning went by `partial` | The command asks the other region for the change itself, and warns unless that shows it within 2 s |
| USER-113, PRICE-106 | At another resolution, `LAT,LNG` named the next zone for `export`, `watch`, the sink and `zone move` | They assumed resolution 9 | They use the cluster's. `zone find` has `--resolution`, and a cell that is coarser than a zone is refused |

**Cost.** A cap or policy command ends a few round trips later, or 2 s later in a cut. The change is made and printed first.

**Tests.** `TestACommandActsOnWhatItWasGivenAndSaysWhatIsNotKnown` in test; `TestAreasAreComparedAsSetsOfCells` in internal/cli.
