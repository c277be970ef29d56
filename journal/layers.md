# Lists, layers and open intervals

An event cost 183 ns in each copy of the state, and a load 84 CPU-seconds. A trial ("sheets") had taken 62 to 76 ns and 6 CPU-seconds, by making the checkpoint the state:
layers by second and slot, in a mapped file. It had no echoes, future events, eviction or free drivers, and was twice as slow with late events and up to eight times as slow for past windows.
The aim was 70 ns, a load ten times faster, and no shape slower than before. **All three are missed.**

## What was built

- An event touches one line, its cell's entry in the index, and appends four bytes to its second's list. A window is that entry's totals plus an offset, which only expiry and late events change.
- A list is sealed by a histogram into a **layer** of about a byte for each cell and kind, with a skip table. Late layers are merged once they have doubled.
- A driver who keeps pinging is a **regular**: an open interval in a small cache, of which a ping moves only the end.
- The **roster** of everyone else has buckets of two lines, which a vector loop searches. Entries expire in place, and parts of 24,000 grow by themselves.
- A piece is columns of items in order of cell, in groups, with a skip table.

## What was not, and why

| the trial's | here | why |
|---|---|---|
| Layers on disk by second and slot | By cell | A past read of one cell touches one group in each piece, and not 900 layers, or 36,000 when half of the events are late. A piece names no slot, so eviction needs no care, and any node can use it |
| Mapped files | Copies in memory; the disk is read through the store's checksums | The trial counted mapped layers as memory, and held as much. A page fault under a range's lock lets a slow disk stop reads and prices, and a page that is read again has passed no checksum |
| Hints of 4 bytes, confirmed in a layer | Exact ids | A hint and its run in a resident layer take as much as an exact entry, and hints can't be rehashed in parts |

These were reasoned, and not measured against a finished mapped design. **They cost the load**: every tally must be sorted by second and encoded again, and every run looked up.
The load's profile is flat: a third runs, a quarter making layers, a quarter unpacking and sorting, and the rest totals and cells.
To get ten times, pieces would have to carry the sealed layers as they are, with the ends' tallies and the slots, and each actor only once. That is about 0.5 bytes an event more on disk, for 15 minutes.

## The result

The trial's driver, from the log's blocks to a checkpoint, at an eighth of the standard load on 16 ranges, with full windows. Old and new ran side by side at idle priority,
on a machine that others kept busy. Every recount of 437 cells at four window ends was right, before and after a restart.

| | before | now | the trial |
|---|--:|--:|--:|
| ns an event | 162, 155, 167 | 92, 128, 118 | 68 |
| of it, sorting by range | 15, 14, 15 | 7, 11, 10 | 4 |
| checkpoints | 35, 34, 37 | 15, 20, 19 | 14 |
| Load, CPU-seconds | 12.6, 12.1 | 5.6, 5.0, 3.9 | 1.1 |
| A read 30 s back, ms | 20, 17 | 17, 20, 19 | 30 |
| Bytes an event: memory; disk | 2.56; 1.33 | 2.41; 1.43 | 2.20; 1.05 and 0.35 rewritten |

Without the regulars it took 141 ns, and without the vector loops 136: single runs, and so within the noise of the worst run above.

`BenchmarkCopy` and `BenchmarkBacklog`, at `-scale 0.03125 -ranges 4`, in single runs and not all of the last build:

| shape | ns before | ns now | |
|---|--:|--:|---|
| Half of the events late | 272 | 156, 236 | A past read 11 ms, against 13 |
| Harsh | 262 | 176 | |
| Flat | 232 | 203 | A past read 0.73 ms, against 0.52; 2.5 bytes on disk, against 2.0 |
| Concert | 297 | 184 | |
| Senders 30 s ahead | 197 | 139 | |
| A backlog | 208 | 149, 187 | |
| With `-ping-life 60` | 213 | 214 | |
| **128 ranges at `-scale 0.02 -reads 25000`** | 218 | **247** | |
| **128 ranges at `-scale 0.001`** | 1,219 | **1,455** | A range holds 250 KB more |

A quiet range is slower, as its state is spread over more arrays and each is a miss. A read one second ahead takes up to twice as long in some shapes, at 4 to 8 µs.

## The steps

The trial's driver, at an eighth of the load on 16 ranges. Single runs on a shared machine, where equal runs differed by a quarter. The old code took 173 ns, and the trial 84.

| step | ns an event | what the profile said |
|---|--:|---|
| One-line cells, lists and regulars, on the old sheets, actors and pieces | 166 | The passes that were left cost twice my estimates. A sighting took 240 ns, and a tally was handled five times |
| Layers, the roster, and pieces with a layer for each second of each group | 172 | No gain: new lone misses, at 300 ns each |
| No struct assigned whole in a loop of misses; one line for a price's inputs; no map for returning riders; a codec with no branch on heads | 136 | A copy of a struct that was built on the stack waits for the stores, and so for each miss in turn |
| A full list is extended in the loop; the region rides in the event's word; amounts are columns | 102 | Once a list was full, the rest of the round had taken the slow way. Finding each cell's change of totals at a cut had cost 6 to 9 ns |

## What failed

- **A layer for each second of each group**, on disk. With half of the events late, a layer held one tally: checkpoints cost 116 ns against 93 before, past reads 18 ms against 13, and a cut held the lock for 18 ms. Columns took 35 ns, 11 ms and 1.8 ms.
- **Joining runs with one probe.** Two drivers who share a place never join, and a backlog wrote 2.3 bytes an event. Six probes write 1.65, against 1.53 before.
- **Prefetching a whole array.** The processor drops most of it. Loads do it.
- **Leaving a cell that is away from its home line for later.** The order of the log then depended on the table's secret, so a seed wouldn't have replayed. No test with few cells saw it.
- **Decoding a whole stretch to find one cell** made reads one second ahead twice as slow as before. A scan that stops early is level.

## Afterwards

Old and new ran side by side in `BenchmarkCopy` or `BenchmarkSplit`, on a busy machine, in single runs. What is left is cache misses, in a flat profile.

| change | before | after |
|---|--:|--:|
| The feed reads each block once, and sorts only the wanted events: ns for each event of the log, in spans of 50; of 500 | 20; 9.6 | 9.9; 6.6 |
| Loads put small counts through a histogram, look a run up once, and expire one window at a time: ns an event on [a passive standby](passive-standby.md) | 52 | 42 |
| The same, for a whole load of four full ranges, in CPU-seconds | 1.11 | 1.01 |
| A cell's totals take one cache line, with a map for what passes 32 bits: bytes of memory an event | 2.52 | 2.42 |
| A past read unpacks only its own cell's items, and a search of a layer skips eight tallies at a time: a past read, against the design before layers | 1.65 times | 1.1 |
| The lists of late events are prefetched, however few they are: ns an event | | 2 to 4% less, within the noise |

Against the design before layers, counting and saving now take 59 to 73% as long with the standard, flat, moving, harsh and early shapes, 83 to 89% with late events or a concert, and as long with a backlog or `-ping-life 60`.
The disk is within 5% of what it was, but for a backlog (12% more) and a concert (41% less). **Quiet ranges are still slower**: by 17% at 300 events a second each, where a passive standby more than makes up for it,
and by 19 to 44% at 16 a second, which is under a hundredth of a core in all. A read one second ahead takes 1 to 1.5 times as long.

These failed:

- **Patched columns**, which keep the low bits of counts, gaps and ages and list the outliers, saved 2 to 4% of the disk where I had reckoned 17%, and cost 6 to 12 ns.
- **Counting a round's four frames together** saved 6% of the counting, and would have had the first read of each range wait for it.
