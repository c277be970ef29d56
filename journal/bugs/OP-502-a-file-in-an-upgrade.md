# OP-502: A file counted twice if it was repeated half way through the upgrade

**Found** by a check of the upgrade on real processes.

**How it showed.** Version 4 gave it to the old region, and this version to the new. 200 of 100 counted.

**Cause.** Finding nothing in a cut was taken to mean that version 4 had not begun it.

**Fix.** A list of batches has `twin_awaits_upgrade`. While that holds, files get version 4's reading; afterwards `send` waits while a backlog crosses. To refuse such files in every cut was rejected, as clusters that version 4 never ran would pay for it.

**Cost.** Up to 2 s at the start in a cut. A cut that comes after the upgraded regions have met, and before the backlog has crossed, is not covered.

**Test.** `TestWhatVersion4BeganIsFinishedUnderItsReading`.

**What is left has a marked test.** `TestVersion4WorksBesideThisOne` has each version send the file to one side of a cut, and counts 10 of 5.
