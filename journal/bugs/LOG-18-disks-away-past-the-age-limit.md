# LOG-18: events that were only on disks which were away past the age limit are dropped

**Closed: the loss is declared.** Reads, scans and status list the commit times as a gap, before any watermark passes them: see [admission](../lives.md#gaps). It is what the fixes of [PROM-6](PROM-6-old-disks-acknowledge.md) and [LOG-4](LOG-4-older-history-returns.md) leave.

**How it shows.** A region acknowledges events that don't cross. It then runs on other disks, after a rebuild or on a backup, until those events are older than `--max-age`. For one that was sent late, that can be a minute.
The first disks return. Their log holds the events, but the twin leaves them out, and the rebuild that status asks for takes them out of the counts.
Such disks return dormant, and are refused.

A region that was put on a backup while the twin heard nothing later looks like one that lost power. That gap is declared only if the first disks return.

**What is done.** It is no longer silent, and deletes nothing: see `internal/log/recovery/tail.go`. Status says before the rebuild how many events can't be shipped, and every replica keeps its log's files as `*.astray`.
The number is an upper bound, as the twin may have had some. Those files take the disk that the log took, until an operator deletes them, so a rebuild on a full disk may have to wait for that. A replica that restarts before it has trimmed that entry sets its files aside again. No command reads them.

**Why no fix can exist.** Take two runs. In one, a sender resends those events while the disks are away, as the runbook tells it to. In the other it sends as many others, with the same cells and times.
Once the twin has forgotten that time's identities, its state is the same in both. It must count the returning events in the second run, and must not in the first.

**What was looked at.** After an override the twin spares the identities of that time, until the log is on three disks again and no other history can return. Nothing marks such an end after a rebuild, as the old disks may return at any time.
A start on a backup may look to the twin like any restart. So it would have to keep up to `--max-age` of identities for ever, for each restart.
Sparing them for the latest rebuild alone would hold up to twice the usual identities for ever, at the cost of senders' room, and still miss the backup.
Nor can the regions' totals tell, as the two runs have the same.
Taking the events all the same would count resent ones twice, for good.

**Prices** that only those disks held do join the history, at any age, by [LOG-23](LOG-23-old-disks-vouch-for-the-history.md). They keep their commit times, so a cursor that has passed those doesn't get them. A new scan does.
The cursor can't wait for disks that may never return. Nor can a sink be given them later: it has written the same cells under later epochs, and is promised both to miss nothing and never to go back (P65). A plain scan could give them out of order, and every reader would then have to drop them as a sink must.

**Tests.** `TestNoWatermarkPassesLostEventsBeforeTheirGapIsDeclared`, `TestWhatDisksHeldThroughALongAbsenceIsDeclaredAndKept` and `TestWhatAbandonedNodesAcknowledgedCountsPastTheAgeLimit` in internal/log/shard,
and `TestACursorMissesThePricesOfDisksThatReturnOnlyInADeclaredGap` in internal/harness/sim.

**Still open.** Status now names the files, but [no command sends them](../handing-over.md#what-is-left). `TestAnOldDiskFromAnOverrideKeepsWhatARebuiltTwinHadConfirmed` is marked for a disk that returns after a rebuild.
