# KAFKA-3: A reused identity passes between two connectors

**Open.** `TestAReuseWithinAStoredBatchsTimesIsRefused` shows it.

**How it shows.** Two different records have one `(source, seq)`. The second counts as a duplicate, with no dead letter, if all of these hold:

- Its time lies within that of the first one's batch, and its own batch doesn't cover that one.
- No one process has both in memory: two connectors of a group read them, one restarts between them, over 4 million events come between them, or they are in two files.

**Cause.** The cluster keeps a digest for each batch. A sender of the API meets the same limit.

**What was tried.** A connector now remembers its recent events, and `send` checks a whole file. A digest for each event in the cluster would end it, at [28 GB for the standard hour](../identity.md#what-is-remembered).
Keeping those only for batches that ask for it would change the log's records and snapshots, and was not built. Under `identity.id` every record is a batch, so there is no such case.
