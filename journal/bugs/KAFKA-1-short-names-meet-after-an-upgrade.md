# KAFKA-1: Two Kafka clusters' short names first meet after an upgrade

**Fixed.** It was what was left of [B2](B2-two-kafka-clusters-share-identities.md).

**How it showed.** 49e901c7 read topics of one name from two Kafka clusters under one prefix, against its guide. At the upgrade the cluster had none of one topic's events near the other's offsets.
When the offsets met before the next leader election, the later records were dropped as duplicates: 20 of 20 in the test.

**Cause.** A partition keeps its short name until that election, in case a connector of the earlier release comes back. Whether the name is shared was asked only once, and the cluster's word for a duplicate was then believed.

**Fix.** Under a short name the source checks each duplicate against the digest of the batch that holds its seq. A record that no batch holds is a dead letter, whose message says how to end the short name. [The options](../kafka-identity.md#duplicates-under-a-short-name).

**Cost.** Until that election, a run with duplicates takes one more call to the cluster, and up to two fetches. The colliding records are refused, not counted.

**Shown by** `TestTheKafkaSourceCountsEachRecordOnceInNarrowCases`.
