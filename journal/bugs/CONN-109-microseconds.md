# CONN-109: A timestamp in an identity was cut to milliseconds

**Found** by the check of the connectors on a real broker.

**How it showed.** 100 distinct records made 10 events.

**Cause.** A value kept only milliseconds.

**Fix.** It keeps nanoseconds for an identity.

**Cost.** What version 4 began [keeps its reading](../readings.md).

**Test.** `TestAValueHasOneSpellingInAnIdentity`, `TestWhatVersion4BeganIsFinishedUnderItsReading`.
