# ORD-403: send's advice stored a half-written line

**Found** by the second check of this version's fixes.

**How it showed.** A growing CSV file had a dead letter, and the printed command ran while the last fare was `12` of `1250`. The fares stayed 11262 of 12500.

**Cause.** The fix of CONN-302 took any file under a source that is a digest for whole.

**Fix.** Such a file is whole only if it is unchanged, or the cluster has its last record already (`Load.IsWhole`). A first run without `--source` still takes the file for whole.

**Cost.** The file is read once more under such a source. A mended file whose last line has no newline and no stored event needs that newline, as send says.

**Test.** `TestSendsAdviceFinishesAFileAndCountsNothingTwice`.
