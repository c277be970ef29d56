# USER-119: A ride's fare counted for each of its records

**Found** by the check that followed the guides as a user.

**How it showed.** A ride of 10.00 counted as 30.00.

**Cause.** Every kind read the fare.

**Fix.** Where a mapping makes TRIP_COMPLETED among other kinds, only that has it, unless fare.for says otherwise.

**Cost.** What version 4 began [keeps its reading](../readings.md).

**Test.** `TestAmountsUnderEachReading`.
