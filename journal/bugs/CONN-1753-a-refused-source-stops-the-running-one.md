# CONN-1753: A refused source of version 4, once upgraded, stops the running one

**Found** by the check of the fixes of CONN-121 and CONN-204.

**How it shows.** The nodes refuse a Kafka source of version 4 at a mirror. Upgraded, it takes version 4's reading, and the running source of this version exits at its next record, asking for a new `identity.name`. The count stays right.
Seen once: after a refused source by offset, a new topic under the registered identity is refused.

**Cause.** The announcement that is left behind, as in [CONN-1754](CONN-1754-a-refused-source-makes-send-count-twice.md).
Version 4 also stores its scheme in Kafka before it asks the nodes, and its successor took that for a topic which it had read. So refusing the announcement was not enough.

**Fix.** If another topic is respelt under the identity, and no group has got past where this one begins, the stored reading doesn't bind (`storedReading`).
Choosing anew for every topic without progress was rejected: one whose records have all expired looks the same, and version 4 may still be reading it.

**Cost.** One more question at the start of a source whose topic has version 4's reading.

**Test.** `TestVersion4BeginsNoTopicWhoseRecordsItMightCountAgain`, which failed with CONN-1754's fix alone.
