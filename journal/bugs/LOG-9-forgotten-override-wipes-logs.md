# LOG-9: A disk from a forgotten override makes the sound replicas delete their logs

**Open.** Found at 03d6772.

**How it shows.** One node goes on alone after `region abandon`, gets an empty disk, and the abandoned nodes return. At any later time that node comes back on its first disk, and the log has an election. The two sound replicas delete their logs, unasked. What had not crossed the link is lost, and the region needs a rebuild.

**Cause.** The election of the returning nodes is no override, so it keeps the old lineage, and the old disk's stays higher for good. `sameLineage` in internal/log/quorum takes the running log for the abandoned one.

**Tried.** Nothing yet.

**To try.** Record in a lineage the electors' highest term before it. A replica whose last entry is of a later era must ignore that lineage, and status should name the disk to empty.

**Shown by** `TestAnOldDiskFromAnOverrideDoesNotWipeTheLog` in internal/log/shard.
