# Losses that could be seen, and were not declared

**The problem.** [Admission](lives.md) declared a gap after an override or a refill, and nowhere else. Reading it for acks that are lost outside any gap gave the cases below.
Each was written as a test in `internal/log/shard/gaps_test.go` first. One function, `Life.lost`, now decides a life's gap as it opens.

| case | what shows it | now |
|---|---|---|
| Every disk goes back to a copy, and the twin's later entries are all empty | The log lacks the entry at the twin's position | Admitted as before, with a gap |
| The same, and the twin has nothing later, but the machines did not reboot | A mark names an entry that no disk has | The pledge carries that entry, and the life counts a rollback |
| An override loses the ack of a duplicate, whose empty entry had crossed | The same as the first | The gap begins at what the log knows to be confirmed, and not at the twin's position |
| An override is resumed under slow clocks | The twin's time at the heal | The gap is extended to the twin's time less the life's age |
| A lost region had followed a step of its clocks of under 30 s | Nothing, but the refill waits that long anyway | The gap ends 30 s after the new life began |
| A log drains and starts over, and its twin then goes back | The twin's position is before what it had confirmed | `drained` is a commit time, and was a flag |
| A copy was admitted as a power cut, and the later disks return | The twin has recorded a life that they don't know | They declare their unconfirmed entries behind the twin's position, as a resumed log did |

A rollback raises no zone terms. That would take from an earlier copy the chance to pass this life's epochs: see [checking-recovery](checking-recovery.md).

## The end of `region abandon`

The command waited for as long as status said `settling`. A survivor that the twin refuses says `refused` at once, so it ended after 4 to 5 s, and the abandoned nodes could return on their marks and acknowledge.
To add the time left to a refused log's status would have mended that case. The command now times the 30 s itself, which holds whatever the survivors say.

`region rebuild` kept asking the first node that answered. An abandoned node that is cut off never asks for a rebuild, so the command now tries the next node while it hears of none.

## Prices behind a cursor

| option | why not |
|---|---|
| A cursor also notes which returned pages it has had | A page holds more than was lost, and each replica gives its own. Readers who had those prices from the other region would get them twice. |
| The sink scans each gap again, and writes what it lacks | A cell's `(epoch, version)` only rises in the topic, and compaction would keep the late record. |
| **Tell them** | Chosen. Scans listed the gap already. The sink logs it and shows it in a metric, and an export names it. |

## A region's own watermark after crashes in a cut

A log vouches only for time that it has seen pass, and a restarted process had seen none of its downtime. So the watermark trailed by that much until the heal.
A mark now holds the time since boot of the last append. The first try put that in the mark of each finished flush, which misses a crash during a flush, as under load.
The second kept it outside the checksum, and the test of a torn mark failed. It is now written before each append, with a new checksum.

## The judge

- The simulator excused any loss after every disk was put back. It now wants a gap if each of the twin's logs had merged an entry from after the copy.
- The excuse for a lost region's future commit times is a matter of wrong clocks, and went with open-ended gaps.
