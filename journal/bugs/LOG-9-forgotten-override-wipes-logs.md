# LOG-9: a disk from a forgotten override made the sound replicas delete their logs

**How it showed.** One node went on alone, and was then given an empty disk, so that the others went on as they had been. Long after, it came back on the first disk. At the next restart of another node, the two sound replicas deleted their logs.

**Cause.** The override's lineage was the later one, and one replica's word for it was enough.

**Fix and cost.** Those of [STATE-1](STATE-1-boot-without-volumes.md). That disk can't lead without the others, so its lineage is never in force. Both are kept, and status names them. If that disk has nothing that the twin lacks, it sets its log aside and rejoins: see [LOG-32](LOG-32-an-old-override-stops-the-log.md).

**Test.** `TestAnOldDiskFromAnOverrideDoesNotWipeTheLog` in `internal/log/shard`. `TestAnotherClustersDiskDoesNotReplaceTheLog` is the same for the log's part in STATE-3.
