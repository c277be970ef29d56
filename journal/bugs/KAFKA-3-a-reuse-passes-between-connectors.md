# KAFKA-3: A reused identity passes between two connectors

**Fixed.**

**How it showed.** Two different records had one `(source, seq)`. The second counted as a duplicate, with no dead letter, if both of these held:

- Its time lay within that of the first one's batch, and its own batch didn't cover that one.
- No one process had both in memory: two connectors of a group read them, one restarted between them, or they were in two files, also under one `send --source`.

**Cause.** The cluster kept a digest for each batch only.

**Fix.** A batch may ask for a digest of each event, and those do whose identities the user has chosen. The connector's own memory of recent events is gone. [The options](../identity.md#a-digest-of-each-event).

**Cost.** 4 bytes of each log replica's memory for each such event, until `--max-age`.

**Shown by** `TestAReuseWithinAStoredBatchsTimesIsRefused` and `TestAKafkaSourceReadsTopicsAsTheyAre`.
