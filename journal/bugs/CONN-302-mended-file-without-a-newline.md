# CONN-302: send's advice failed for a mended file without a last newline

**Found** by the check of this version's fixes.

**How it showed.** The next advice gave 198 of 100.

**Cause.** Under --source the last line was left out, though it was stored.

**Fix.** A source that is a file's digest means a whole file.

**Cost.** None.

**Test.** `TestSendsAdviceFinishesAFileAndCountsNothingTwice`.
