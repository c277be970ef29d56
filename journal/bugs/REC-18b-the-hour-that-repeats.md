# REC-18b: Late records of the hour that repeats count in the wrong one

**Fixed.** Found with [REC-18](REC-18-two-guesses.md), which has the cause, the fix, the cost and the test.
