# CONN-121: A time in an identity had one spelling for each format

**Found** by the check of the connectors on a real broker.

**How it showed.** 20 Avro records and their copies in a file counted 40 times.

**Cause.** Text was taken as it was written.

**Fix.** Times, UUIDs and 32-bit floats have one spelling.

**Cost.** What version 4 began [keeps its reading](../readings.md).

**Test.** `TestAValueHasOneSpellingInAnIdentity`, `TestWhatVersion4BeganIsFinishedUnderItsReading`.

**What was left.** Version 4 sent another file of five records that a later version had stored, and 10 counted. Nodes now [refuse that version's writes](../old-programs.md): `TestProgramsBeforeVersion5CountNothingAgain`.
