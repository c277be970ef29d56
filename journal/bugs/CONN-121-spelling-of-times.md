# CONN-121: A time in an identity had one spelling for each format

**Found** by the check of the connectors on a real broker.

**How it showed.** 20 Avro records and their copies in a file counted 40 times.

**Cause.** Text was taken as it was written.

**Fix.** Times, UUIDs and 32-bit floats have one spelling.

**Cost.** What version 4 began [keeps its reading](../readings.md).

**Test.** `TestAValueHasOneSpellingInAnIdentity`, `TestWhatVersion4BeganIsFinishedUnderItsReading`.

**What is left has a marked test.** `TestVersion4WorksBesideThisOne` has version 4 send another file of five records that this version has stored, and counts 10. Its Kafka source is not run.
