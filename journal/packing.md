# Halving the state

## The problem

The full load needed 5 cores but 49 GB, which at 4 GiB a core is 12. Counted by kind in one copy, the 5.4 bytes for each event were:

| bytes an event | before | after | what it is |
|---|--:|--:|---|
| Riders | 2.29 | 0.96 | An entry for each rider in each cell: 0.079 for each event |
| Drivers | 0.45 | 0.19 | The same: 0.016 |
| Seconds | 2.09 | 0.81 | What must come off the windows: 0.25 tallies. Of the 0.81, 0.26 are young or late, and not packed |
| Cells | 0.52 | 0.53 | Sums, totals and the index |

So the guess that the seconds were the problem was less than half right. The price boards, then new, took 93 bytes a cell that nobody counted, and 8% of all CPU in map look-ups.

## What changed

- **A settled second is packed** (`sheet.go`): two bytes for a cell with a few events, and varints for the rest. A tally is now one amount of one field, so a hot cell takes one row and no longer a thousand.
- **An actor takes 8 bytes, or 12 if its id needs over 32 bits,** in place of 16. A table serves 65,536 cells, and so needs half of a slot. Two bytes that put sightings in order are now three bits,
  and a small map for the few who have just come back. Tables are 66 to 85% full, where they were 55 to 75%.
- **Brief blocks lie apart from lasting ones.** At scale 0.2, just after the fill, a node held 1.9 GB for 0.75 GB of state. At scale 0.25 it then held 1.2 GB for 0.9.
- **A board is a table whose misses overlap** (`board/table.go`), and counts as state. Applying steps fell from 5.2% of the CPU to 1.5%.
- **The feed unpacks only the ranges that are asked for,** straight into their places.

The pieces did not change.

## Options

    go test ./internal/state/window -run - -bench Copy/standard -benchtime 300x -scale 0.0625 -ranges 8

That gives each range its share of the full load. The three ran at the same moment on a busy machine, where equal runs differ by a tenth.

| actors | bytes an event | ns in the windows | ns in all | loading, s |
|---|--:|--:|--:|--:|
| 16 bytes, and 8-byte tallies (`e295f6f`) | 5.54 | 128 | 184 | 7.4 |
| **8 bytes, linear probing** (`66f08a8`) | 2.58 | 113 | 168 | 6.2 |
| 8 bytes, cuckoo buckets that reuse expired places (`2983d1f`) | 2.36 | 124 | 173 | 10.7 |

The cuckoo table seldom needs rebuilding, but must scan a bucket for every ping. It saves 8% of memory, which was no longer short, and a restart is bound by loading.

With flat popularity, sparse ids and restless drivers (`Copy/harsh`) the state fell from 9.6 bytes to 4.5, and the time from 304 ns to 283. That is still 1.7 times the standard shape.
With half of the events late, the time *rose* from 221 ns to 250, probably as late tallies have whole seconds packed again.

Tried and dropped: plain loads in place of prefetches (8% faster on flat traffic, 24% slower on the standard), `PREFETCHW`, and batches of 32 or 64 (all within the noise).
Asking for 32 cells at a time in place of about 90 took a third off the cost of expiry. In a C loop, 256 prefetches at once were five times as slow as plain loads, so the processor seems to drop some.

## Whole clusters

All with `--reads 0`, and no wrong answer. Scale 1 ran once, with the nodes on 8 cores of a machine that did nothing else, at `66f08a8` less the price history, and was profiled for half of its 60 s:

    scripts/on-cores 8 /tmp/run --scale 1 --reads 0 --settle 40s --duration 60s

It gave 2.95 bytes an event, 28.1 GB, 4.36 cores and **459,000 events per CPU-second, against a target of 750,000**. Counting was 37% of that, checkpoints 16%, the logs 11% and sorting 7%.
The first release was not run on that machine.

The rest are at scale 0.15. The runs of one column were started together, on a machine whose load average was 45 to 110, so only large differences mean anything.

| thousands of events per CPU-second | 1 | 2 | 3 | bytes an event | memory, GB |
|---|--:|--:|--:|--:|--:|
| The first release, `c3c671e` | 346 | 340 | 306 | 6.3 to 6.5 | 9.1 to 9.3 |
| `bf7aa6f` | 281 | 288 | 267 | 3.2 to 3.3 | 5.7 to 6.0 |
| `bf7aa6f`, `--shape harsh` | 219 | 231 | 245 | 5.4 to 5.6 | 8.8 to 9.0 |

| with `--fill 4m` | 1 | 2 |
|---|--:|--:|
| Before this work, `71ccb06^` | 295 | 303 |
| After it, `66f08a8` | 315 | 330 |

So this work saved 6 to 8% of the CPU, and the other changes since the first release (prices in the log, their history, digests, budgets) cost more than that.
The harsh shape cost 1.1 to 1.3 times the standard. At this scale fixed costs hide much; going by the windows alone, it will miss 1.3 at scale 1.

## What is left

Over half of the CPU is counting and checkpointing each event four times, and that profile is flat: nothing in it has over 5% of the whole. Tuning won't find the missing third; doing it in fewer copies [might find a part](cost-of-an-event.md).
Toward 2 bytes, the cuckoo table would save 0.2, packing each second again once its late events are in about 0.15, and narrower totals 0.1.
