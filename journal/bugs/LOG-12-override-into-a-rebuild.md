# LOG-12: an override onto a disk from the middle of a rebuild left the log rebuilding for good

**How it showed.** One of 1,500 simulator seeds that were heavy with overrides. A region went on from one replica whose disk was from a rebuild that had long ended. Its status said to wait, the twin's asked for a rebuild, and the command did nothing.

**Cause.** That log was still copying the twin's, which had been trimmed past it since. Only an open log could be stranded, or start over.

**Fix.** A log that is still copying is stranded likewise, so status asks for a rebuild. It has no events of its own, and starts over without a drain.

**Cost.** None.

**Test.** `TestARebuildCanBeginAgainAfterAnOverrideOntoADiskFromTheMiddleOfOne` in `internal/log/shard`.
