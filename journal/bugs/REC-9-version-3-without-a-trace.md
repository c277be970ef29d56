# REC-9: A Kafka source of version 3 that has left no trace counts records again

**Found** in a review of the recorded limits, at 263c8dce.

**How it shows.** This version's source reads a topic's 10 records, and version 3's then reads them too. 20 count.

**Cause.** With no visible group and no stored event of the old source, the new one takes its own names for the topic. Nothing refuses the old names.

**Fix.** Nodes [refuse the writes of programs before version 5](../old-programs.md). The old source exits, with no dead letter.

**Test.** `TestProgramsBeforeVersion5CountNothingAgain`.
