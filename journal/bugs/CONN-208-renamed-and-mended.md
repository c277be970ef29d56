# CONN-208: send missed a renamed event under a mended mapping

**Found** by a later check of the connectors.

**How it showed.** 199 of 100 records counted.

**Cause.** Names were claimed by each shape's first event, which moves.

**Fix.** They are also claimed by kind.

**Cost.** None.

**Test.** `TestSendsAdviceFinishesAFileAndCountsNothingTwice`.
