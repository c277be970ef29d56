# REC-9: A Kafka source of version 3 that has left no trace counts records again

**Open.** Found in a review of the recorded limits, at 263c8dce.

**How it shows.** This version's source reads a topic's 10 records, and version 3's then reads them too. 20 count.

**Cause.** With no visible group and no stored event of the old source, the new one takes its own names for the topic. Nothing refuses the old names.

**Why it stays.** Reserving those would [also refuse version 4's connectors](../kafka-positions.md#what-is-left) of another Kafka cluster.
The nodes can't refuse it [as they do version 4's](CONN-204-version-4s-identities.md): it asks nothing first, and only sends, under names that later connectors rightly use too.

**Test.** The case "an earlier release that has left no trace reads on" of `TestAnUpgradedKafkaSourceCountsEachRecordOnce`.
