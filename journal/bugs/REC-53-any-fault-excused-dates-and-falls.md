# REC-53: Any fault, clock or cap excused dates and falls

A review of the judges' excuses found it.

| excuse | was | is |
|---|---|---|
| `past_in_fault` | A wrong `at_ms` in any fault or cut | Gone |
| `overruled` | With `past_in_fault` gone, it first took any answer until the cell next published | An answer of another epoch, within 10 s of a takeover or an abandon, as at 263c8dce. The judge lacked `reaffirmed_ms`, which says what is in force after that |
| `refusal_put_off` | For the rest of the run | For the 10 minutes and 5 s that a doubt can last |
| `clocks_dates`, `clocks_inputs`, `held_price_undated` | Any one wrong clock; a lead of 15 s for the rest of the run | Not for one wrong clock among sound nodes; the lead ends after a minute |
| `fall_under_caps` | Any fall, once a cap had covered the cell | Only the part down to a cap or `max` that may have held then. Its uses in two records fell from 2,098 to 155, and from 4,640 to 767 |
| The simulator's `clocks_margin` | For the rest of the run | While a clock is wrong, and its readings last |

**What is left.** `clocks_partial`, `clocks_window_end` and `clocks_age` cover every node while one clock is wrong. That is what the assumption of 250 ms leaves out.

**Cost.** None to the product: only its tests changed.

**Test.** `TestOnlyADropToACeilingOfItsTimeIsFreeOfTheLimitOnSteps`, `TestOnlyAnotherTermOverrulesAPastMultiplier` and `TestADoubtOfTheClockEnds`.
