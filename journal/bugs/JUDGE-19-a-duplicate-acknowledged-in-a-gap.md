# JUDGE-19: A read lacks a duplicate that was acknowledged in its gap

**Fixed**, in the judge. Found by seed 12012708, which fails as a short read at 43efeeb6.

**How it showed.** The west accepted an event, and the east then acknowledged it as a duplicate, at commit time 6.807 s. An override gave that entry up.
Just after the east was admitted, one of its reads lacked the event. Its watermark for the west was before the event, and it listed a gap from 6.290 s to 62.950 s, which holds the east's ack, as promises 1 and 4 say.

**Cause.** The judge excused no ack that the twin's watermark had passed, as a log that has lost such events is refused. But a duplicate is not shipped. The log is rightly admitted, and has the event again once it has merged the twin that far.

**Fix.** The excuse `duplicate_in_gap`, for that case alone: the ack counted duplicates, the event had been sent to the twin, the region lost entries since, and its own read lists the gap and has a watermark for the twin from before the ack, give or take the clocks' error.

**Not taken.** To hold the admitted log's watermark until it has merged. The read is partial anyway, by the twin's watermark.

**Cost.** One more excuse.

**Test.** `TestADuplicateThatAnOverrideLostLiesInItsGap` in internal/harness/sim. The old judge fails it with 0 trips of 1.
