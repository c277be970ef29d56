# CONN-503: A mended first row shifted a CSV without headings

**Found** by a check of the clients and connectors on real processes.

**How it showed.** The command that `send` printed was refused.

**Cause.** A first row without a position takes no place, and once mended it does.

**Fix.** If the stored batches fit the old places, those are kept, and the first row gets seqs from 2⁶².

**Cost.** One more pass, if nothing else fits.

**Test.** `TestSendsAdviceFinishesAFileAndCountsNothingTwice`.
