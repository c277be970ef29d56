# LOG-18: events that were only on disks which were away past the age limit are dropped

**Fixed by [a command](#the-fix), as far as the log can tell the events from resends.** The text before that section is from when the loss was only declared.

Reads, scans and status list the commit times as a gap, before any watermark passes them: see [admission](../lives.md#gaps). It is what the fixes of [PROM-6](PROM-6-old-disks-acknowledge.md) and [LOG-4](LOG-4-older-history-returns.md) leave.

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

## The fix

The proof above holds once the identities are forgotten, and its estimate was of keeping their records. But most of a record is its digests and its batch's bounds, and seqs come in runs.
So a table now outlines what it forgets (`dedupe.Spent`): 28 bytes for a run of a page's seqs. Snapshots and a rebuild's last seed carry that, in an optional field.
`region take-back` has a node send its files whatever their age and pairing, and the leader judges each event by the table and then by the outline. What it takes enters both. So one rule covers a repeat, another replica's copy, a sender's resend, and an entry that had crossed unconfirmed.

| option | why not |
|---|---|
| The operator's word that nobody resent, and a replicated record of what was sent | The word is usually false: a library resends its last batches unasked, and a log's last entries have often crossed unconfirmed |
| Outline only the times of declared gaps | A start on a backup declares its gap only when the first disks return |
| Take such events unasked | It would undo a restore (LOG-701), and an outline has no content to compare |

Three more rules keep an event from counting twice. A leader takes an old event only within 30 s of its twin's log, as a copy in the backlog is in no outline. It forgets nothing until the twin has seen that entry, as both may take a copy at once. And entries that an accepted range may have counted are left out.

A retired replica's courier now goes on, and its node's status names the files. `node remove` names them in place of saying that the data can be deleted.

**Cost.** Up to 4 MB of memory and 3.7 MB of snapshot for each log replica, outside the budget for identities. Each record is read once more as it is forgotten, and 131,072 runs are sorted once in 65,536 or more.
At first every snapshot had the outline, and `TestTheBacklogOfAOneWayCutDrainsOnFullDisks` failed: 37 KB of it kept a disk with 28 KB free from being trimmed. A snapshot now leaves it out unless sixteen times as much is free.

**Tests.** takeback_test.go in internal/log/shard and internal/node, spent_test.go in internal/log/dedupe, and `TestAnOldDiskFromAnOverrideKeepsWhatARebuiltTwinHadConfirmed`.
They were seen to fail without the outline's verdicts, its place in a snapshot or a seed, either rule about the twin, the bound for accepted ranges, and the retired courier.
On real processes, 400 events of which 40 had crossed and 40 were resent counted 80 before the command, and 400 after each of three runs of it.

**No fix exists** for a time that the outline doesn't cover, where the proof above holds. That is among [the assumptions](../../docs/guarantees.md#disks-and-machines), and `TestEventsOfATimeWithNoOutlineStayInTheirFilesAndInAGap` shows what then happens.
