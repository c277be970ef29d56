# A digest of every event, by default

[REC-2](bugs/REC-2-another-event-is-a-duplicate.md): with one digest for a batch, a different event under a part of it was acknowledged as a duplicate.
To judge any part of a batch takes some bits for each event, for as long as it can be resent. At 4 bytes and the full load that is 29 GB a copy for an hour.
The table of identities is in memory, is at most 2 GiB a log, and is copied whole into every snapshot.

| option | why not |
|---|---|
| Turn `digest_each` on as it was | Fills the budget in about 18 minutes, and each trim would copy gigabytes |
| Keep digests in memory while they fit, and drop the oldest | Wrong in silence under load, which is when senders restart |
| Refuse whatever can't be compared | A true resend in other batches is promised an ack, and every restart of a connector makes some |
| Keep the log itself for `--max-age` | 11 bytes an event, and a new replica would vote only after copying an hour of it |
| One file of digests beside the log, addressed by offset | Leader and followers add an entry's spans in different orders, and the twin has other commit times. Nobody could mend another's copy |
| **A file for each sealed block, named by the block's hash** | Chosen |

## How it works

- A block keeps its 10 bytes a batch in memory, and one bit that says its digests are apart. A resend of whole batches reads no file. One that cuts a batch reads that batch's digests, on the leader's actor, and is charged for it.
- The name is the content's, so no file outlives its history: one that no block names is deleted, and one that a block names is right for it.
- A snapshot carries in its blocks whatever has no durable file yet. So trimming never waits for these files, also on a full disk, and nothing has to be pinned.
- Snapshots and a rebuild's seed carry no files. A replica asks for what it lacks, by sending the block; the other finds the spans by page, seqs and digest, so the twin can answer too. Damage is mended in the same way.
- Until then a resend that cuts such a batch gets `unavailable`, and status is degraded. If every replica of both regions lacks a batch's digests, that refusal lasts until the batch expires, and only whole batches can be resent. At first such a part was judged by its times, which let another event pass for a duplicate. `TestNoOtherEventPassesForADuplicateOnceAllDigestsAreLost` forbids that.
- Blocks end at multiples of 65 s as well as by size. Otherwise a replica that was down for a minute would be sent a snapshot with other cuts, and fetch the whole hour again.
- A client is charged for its digests apart from its entries, and may fill four fifths of the free disk with them. Uncharged, as at first, they let one client fill it for an hour. Under the log's third, a lone sender would need three times the disk.
- The room that a cut keeps for the twin's backlog includes its digests. That was missed at first, and after a cut that had filled both regions the merge stalled.

## What it costs

| | at the full load, if no sender vouches |
|---|---|
| Disk | 30 GB a copy, and 4.8 GB more in a ten-minute cut (computed) |
| Writes | 8 MB a second for each copy, in 8 files, beside the log's 22 (computed) |
| Memory | About 1 MiB a replica for the open block, and 4 bytes for each run |
| CPU | Each replica unpacks and hashes each event: 13 to 30 ns on busy cores, or under 0.2 cores a region |
| A rebuild | It [waits for them](bugs/LOG-303-rebuild-ends-without-digests.md). Other fetches take up to 2 MB a second from the twin |

`TestALoneSenderIsTakenForAWholeAgeLimitAndACut` sends 4.2M events, or 17 MB of digests, to a table that may take 4 MiB. None is refused, and the table ends under 1 MiB. It has not been run at the full load.

## What is left

- A move doesn't wait for the new replica's digests before the old one retires. If all three move at once, the rest comes from the twin, slowly.
