# REC-8: New Kafka records are dropped as duplicates after Kafka is restored

**Found** in a review of the recorded limits. Kafka that is restored from copies of its disks gives an offset, under the same epoch, to a second record. If its time fitted the first batch's, it was dropped in silence.

**Cause and fix.** Those of [REC-2](REC-2-another-event-is-a-duplicate.md): the Kafka source vouches only under a mapping's `unchecked`. Such a record is now always refused, and becomes a dead letter.

**Not done.** It still doesn't count by itself, since nothing in Kafka gives it another identity. Its dead letter names this cause. These were worked through, and not built:

| a second identity | fails because |
|---|---|
| For a record that is refused, from its bytes | The same record under another mapping is refused alike, and would count twice. So would one that is read again once the first holder of its offset is forgotten, or by a region that never had that holder |
| For every record, from its bytes or its timestamp | It renames what is stored, and what a connector of version 4 sends. By bytes, each record is a batch of its own |

**Cost.** That of REC-2.

**Tests.** REC-2's cover the refusal. The marked `TestRecordsCountAfterKafkaIsRestoredFromACopyOfItsDisk` restores a real broker, and counts 6 of 11.
