# REP-2: Two clusters each counted half of a topic

**Fixed.** Found at 49e901c7.

**How it showed.** With default flags, each of two clusters counted 50 of 100 records.

**Cause.** Both joined `twinsurge-east`.

**Fix.** [The default group, the group's protocol and each offset name the cluster](../kafka-identity.md#groups).

**Cost.** The default groups have new names.

**Shown by** `TestKafkaIdentitiesAndOffsetsNameTheirClusters`.
