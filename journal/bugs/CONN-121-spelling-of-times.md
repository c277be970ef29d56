# CONN-121: A time in an identity had one spelling for each format

**Found** by the check of the connectors on a real broker.

**How it showed.** 20 Avro records and their copies in a file counted 40 times.

**Cause.** Text was taken as it was written.

**Fix.** Times, UUIDs and 32-bit floats have one spelling.

**Cost.** What version 4 began [keeps its reading](../readings.md).

**Test.** `TestAValueHasOneSpellingInAnIdentity`, `TestWhatVersion4BeganIsFinishedUnderItsReading`.

**What is left has a marked test.** `TestVersion4WorksBesideThisOne` has version 4 send another file of five records that this version has stored, and counts 10.
The nodes [refuse its Kafka source](CONN-204-version-4s-identities.md) once a record has been respelt, if both tokens admit the claims. They can't single out its `send`. That asks only about its own file's source, and its batches are those that any client may send.
To know that a name is another's old spelling, a node would have to parse every source, and look up a second one, in another log, on the path of events.
