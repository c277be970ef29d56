# EDGE-11: The sink never starts if a partition's last offset holds no record

**Open.** Found at 03d6772.

**How it shows.** Another writer deletes a key in a transaction. A sink that starts after that writes nothing, and says nothing. By the code, a tombstone that compaction has removed does the same.

**Cause.** At its start the sink reads the topic, and waits for a record at each partition's last offset.

**Tried.** Nothing yet.

**To try.** Keep control records, and count a partition as read once a poll brings nothing while its brokers answer.

**Shown by** `TestTheSinkStartsThoughAPartitionEndsInAMarker` in test.
