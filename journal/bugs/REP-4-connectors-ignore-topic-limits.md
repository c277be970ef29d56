# REP-4: The Kafka connectors exited at their topics' limits

**Fixed.** Found at 49e901c7.

**How it showed.** 700 dead letters for a topic that takes 256 KiB at a time ended the source with `MESSAGE_TOO_LARGE`.

**Cause.** Both connectors wrote batches of Kafka's default size. A compacted topic likewise refused letters without a key.

**Fix.** Both write through one [writer that learns the limits from refusals](../kafka-identity.md#writing).

**Cost.** One refused batch at each start, or a few if the settings can't be read.

**Shown by** `TestTheKafkaConnectorsWriteWhatTheirTopicsTake`.
