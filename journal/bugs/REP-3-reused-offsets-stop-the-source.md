# REP-3: A truncated partition stopped the Kafka source for good

**Fixed.** Found at 49e901c7.

**How it showed.** A broker lost its unsynced tail. The source exited with `identity_reused`, and again at each start.

**Cause.** New records had the offsets, and so the identities, of the lost ones.

**Fix.** [A source names the leader epoch](../kafka-identity.md). An identity that is refused all the same costs one dead letter.

**Cost.** A new source for a partition at each election.

**Shown by** `TestKafkaRecordsThatTakeLostOffsetsCount` and `TestThreeBrokersElectALeaderThatLacksRecords`.
