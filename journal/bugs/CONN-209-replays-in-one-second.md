# CONN-209: Two replays in one second counted as one

**Found** by a later check of the connectors.

**How it showed.** 400 of 600 events counted.

**Cause.** The start was cut to a second.

**Fix.** It keeps its milliseconds.

**Cost.** None.

**Test.** `TestSendsAdviceFinishesAFileAndCountsNothingTwice`.
