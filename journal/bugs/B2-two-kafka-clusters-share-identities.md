# B2: Two Kafka clusters with one topic name shared identities

**Fixed.** Found at 49e901c7.

**How it showed.** Topics of 100 and 50 records of one moment gave a total of 100, with no warning.

**Cause.** A source was named for the topic and the partition alone.

**Fix.** It [also names the Kafka cluster, the topic's ID and the leader epoch](../kafka-identity.md).

**Cost.** A mirror that keeps offsets can no longer be read beside its original. For an upgrade, see [KAFKA-1](KAFKA-1-short-names-meet-after-an-upgrade.md).

**Shown by** `TestKafkaIdentitiesAndOffsetsNameTheirClusters` and `TestAnUpgradedKafkaSourceCountsEachRecordOnce`.
