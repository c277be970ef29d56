# REC-8: New Kafka records don't count after Kafka is restored

**Found** in a review of the recorded limits. Kafka that is restored from copies of its disks gives an offset, under the same epoch, to a second record. At first that record was dropped in silence. After [REC-2](REC-2-another-event-is-a-duplicate.md)'s fix it became a dead letter, and 6 of 11 counted.

**Cause.** Nothing in Kafka gives the record another identity, and the same record under another mapping is refused alike.

**Fix.** The source exits before it commits the offset, and names both causes. With `--reused-offsets count` each refused record is sent under a second name. A claim then has every source of the topic, with the flag or without, look for a record under its second name first.

A source that runs through the restore may keep its place in its group, and go on from its old position, past new records. So before each commit it reads the group's offsets, and starts over from them if they are behind its last commit.

| another way | fails because |
|---|---|
| A second name for every refused record, unasked | A record under another mapping would count twice |
| New names from the refused offset on | The same poll may have stored later records under their first names |
| Try the first name, and only then the second | The cluster forgets the offset's first event sooner, and would then take the record again |
| Names from every record's bytes or timestamp | It renames what is stored. By bytes, each record is a batch of its own |

**Cost.** A source that reads records again under a changed mapping now exits, unless it has `--reused-offsets dead-letter`. While the claim lasts, each poll lists a page for each partition. Second names wait out a cut.

**Limits.** An offset counts twice at most. The groups' offsets must be restored along with the topic.

**Test.** `TestRecordsCountAfterKafkaIsRestoredFromACopyOfItsDisk` restores a real broker.
