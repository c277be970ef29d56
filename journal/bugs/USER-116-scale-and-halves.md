# USER-116: value.scale rounded a half either way

**Found** by the check that followed the guides as a user.

**How it showed.** 1.005 became 100, and 1.125 became 113.

**Cause.** Floats were multiplied.

**Fix.** Near a half the decimals are multiplied exactly.

**Cost.** What version 4 began [keeps its reading](../readings.md).

**Test.** `TestAmountsUnderEachReading`.
