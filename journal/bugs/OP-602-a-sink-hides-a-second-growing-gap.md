# OP-602: A sink hid every growing gap after its first

**Found by** a check of declared gaps on real processes.

**How it showed.** Voters were abandoned twice. While the second gap grew, the sink logged nothing, and `declared_gap_end_seconds` stood still.

**Cause.** The sink took any growing gap for the growth of any earlier one.

**Fix.** It does so only if the gap begins within the one that it has reported.

**Cost.** None.

**Test.** `TestEachGrowingGapIsReportedOnce`.
