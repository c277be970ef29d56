# REC-8: New Kafka records are dropped as duplicates after Kafka is restored

**Found** in a review of the recorded limits. Kafka that is restored from copies of its disks gives an offset, under the same epoch, to a second record. If its time fitted the first batch's, it was dropped in silence.

**Cause and fix.** Those of [REC-2](REC-2-another-event-is-a-duplicate.md): the Kafka source vouches only under a mapping's `unchecked`. Such a record is now always refused, and becomes a dead letter.

**Not done.** It still doesn't count by itself, since nothing in Kafka gives it another identity.

**Cost.** That of REC-2.

**Tests.** REC-2's cover the refusal. The marked `TestRecordsCountAfterKafkaIsRestoredFromACopyOfItsDisk` restores a real broker, and counts 6 of 11.
