# NEW6-3: Status was healthy while a damaged disk was half mended

**Fixed. Found by** a stress test of 9e3ba8e0 on real processes.

**How it showed.** One event damaged a running log's snapshot and segments. The node found the snapshot and wrote it again, and `status --wait` returned within a second. It came to the segments 4 to 7 s later.
The first promise assumes that the next disk is lost only once the region is healthy again, so a rollout could go on too early.

**Cause.** Status covered only the files that had been read. The same held between stores: each log, each log's digests and the checkpoints are scrubbed apart, and none knew of the others' findings.

**Fix.** The stores of a node share a count of findings (`platform/scrub`). The node reports `disk_suspect`, and status is degraded, until every store has ended a pass that began after the last finding.
Meanwhile logs and digests are read eight times as fast, and the checkpoints all at once, as at a start. Damage that was known already is no new finding, so a file that can't be mended doesn't keep the disk busy.

| option | why not |
|---|---|
| Stay damaged until the pass that found it has ended | It passed the script. But the files that this pass had read before the event, the other logs, the digests and the checkpoints are all left out |
| The same rate as usual | An hour's digests at the full load, 29 GB, would take about two hours at 4 MiB a second in one log |
| Report each suspect log as damaged | Status would call a sound log without a leader "damaged", and a node that only keeps checkpoints has no log to report |

**Cost.** After any damage, status is degraded for longer: 6 s in the script, and about half a minute for each GiB of a log or its digests (computed). The suspicion is not stored. A new process reads its logs and checkpoints whole at the start, but its digests only at the usual rate.

**Tests.** `TestADiskIsSuspectUntilEveryDamagedFileIsMended` and `TestDamageToAnotherStoreHasEveryCheckpointReadAgain`.
