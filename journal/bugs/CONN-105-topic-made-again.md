# CONN-105: A topic that was made again wasn't read from its start

**Found** by the check of the connectors on a real broker.

**How it showed.** Its first 20 records were passed over in silence.

**Cause.** Kafka deletes offsets with their topic.

**Fix.** The cluster keeps a claim that the topic has been read. **Partly open:** a claim lapses once no source has run for --max-age. A trace in a group's offset of the dead-letter topic then stands in, until Kafka expires it after a week. A lasting one needs a replicated record; see [the design](../kafka-positions.md).

**Cost.** Two reserved pages for each topic.

**Test.** `TestMissingOffsetsAreNoFirstStart`.

**What is left has a marked test.** `TestFromDoesNotApplyAgainAfterAWeeksStop` counts 0 of 7.
