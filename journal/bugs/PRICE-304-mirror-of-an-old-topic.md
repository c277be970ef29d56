# PRICE-304: A mirror of a topic that version 4 was reading counted twice

**Found** by the check of the streams' fixes on real processes.

**How it showed.** 20 records counted as 40, and then 30 as 60.

**Cause.** Only an upgraded connector claimed the old reading.

**Fix.** A new topic also goes by the scheme that version 4 announces. A source that later meets the claim stops before it sends a respelt record.

**Cost.** 24 questions at a topic's first reading.

**Test.** `TestWhatVersion4BeganIsFinishedUnderItsReading`. The stop has none.
