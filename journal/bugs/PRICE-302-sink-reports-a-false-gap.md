# PRICE-302: A restarted sink reported a gap that wasn't one

**Found** by the check of the streams' fixes on real processes.

**How it showed.** `gaps_total` was 1 with 11,000 old prices in a range.

**Cause.** A scan from the start calls its second page within the base skipped.

**Fix.** Until it has caught up, the sink counts a gap only if the history now starts after both its first page's start and what was written.

**Cost.** None.

**Test.** None in CI, as it needs 11,000 expired prices. The check's script was run again, and passes.
