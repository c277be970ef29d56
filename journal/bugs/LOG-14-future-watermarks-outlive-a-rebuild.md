# LOG-14: Watermarks from the future outlive the rebuild

**Open.** Found by the check against the promises at 814baf6. It is a form of row 5 of [the older failures](recorded-earlier.md).

**How it shows.** A region starts in a cut with its clocks ten minutes ahead, and its reads, which are partial, carry its own watermark of that time. It is rebuilt as the runbook says.
Events that it acknowledges afterwards have commit times before those watermarks, against P7. No count is wrong.

**Cause.** The cure for [LOG-5](LOG-5-clocks-ahead-at-start.md) sets commit time back, and nothing can take back a watermark.

**Tried.** Nothing yet.

**To try.** Until the twin has confirmed a leap of the log's time, give as the region's own watermark the last commit time before the leap. A wait for `min_watermark_ms` would then fail after a restart in a cut.

**Shown by** `TestAWatermarkOfARegionThatRanAheadCoversWhatItTakesAfterARebuild` in internal/harness/sim. On real processes, the scenario `boots_ahead_in_cut` of test/promises.
