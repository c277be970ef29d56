# The layout of the windows

The tallies and the actors have since been [packed](packing.md), which has the present figures.

## The problem

Four copies of the state see every event, and cores are the bill. At the standard load a copy holds 1.8 billion events over 3M cells, from one with 129,000 events
a second to millions with one in twenty seconds. Its distinct counts must be exact, reads must take about a microsecond, and every change must reach the price within a second.

The test machine decided most of the design. In a small C loop over a gigabyte of huge pages, a cache miss that the next one depends on took 260 to 400 ns,
and one of 128 prefetched together took 15 to 21. So what counts is not instructions, nor even misses, but misses taken alone.

## The layout

- **A cell is its running sums**: two cache lines, which hold all three windows as of the present second. A read copies them.
- **What must later come off the sums lies on a wheel**, with one sheet of 8-byte tallies for each second, shared by the whole range. Events append tallies, and after 8 s a sheet is combined by cell.
  Each second takes three sheets off. Ends within 2 s of the present are read by stepping one cell through those sheets.
- **Distinct counts are sums too.** One table for each role remembers an actor's latest sighting in a cell. A new sighting tallies +1 in its second and −1 in the old one's.
  Two more bytes make that exact in any order of arrival; `distinct.go` has the argument.
- **The record is apart from all this.** Events also go in a flat log, which a checkpoint combines into a piece without the lock. Other ends are recounted from pieces and log.
- The tables lie outside the Go heap, in huge pages cut into two sizes.

Hot and cold cells are stored alike, so there is no threshold for traffic to sit on, and nothing to convert when a quiet cell becomes a concert.

## Options not built

These were set aside on arithmetic, not measured.

- *Packed history for cold cells, evaluated on read, and dense rings for hot ones.* It assumed that most cells never leave 1.0, and so need no work each second. But at the standard load demand is about four times supply
  everywhere, and even the coldest cell's target is about 1.1. The benchmark later showed one publication for every 14 to 16 events. Pricing needs running sums for every cell, and with those, the two forms add nothing.
- *Every run of every actor in memory*, so that any end is served from there. It costs an entry for each visit instead of each actor, for reads that are allowed to be slow.
- *Sorted, delta-coded actors in pieces.* Unsorted, at a fixed width, already comes to 1.25 bytes an event.

## Steps

CPU for each event and copy, all in, at scale 0.1. The machine was shared, and its load varied a great deal, so only figures in one row were taken side by side.

| change | before | after |
|---|---|---|
| First version (`67b7688`): each delivery of about 40 events counted at once, with prefetching | | 488 ns |
| Deliveries wait until something looks at the range (`d270981`) | | 308 ns |
| Plain loads in place of prefetch instructions; dropped | 308 ns | 332 ns |
| Every prefetch issued twice; dropped | 275 ns | 298 ns |
| Batches of 512 in place of 128; dropped | 275 ns | 346 ns |
| Three batches under way at once (`aedd885`) | 325 ns | 300 ns |

The first row had full windows, and the others 100 to 320 s of events.

The wrong guess was the first row: the estimate was under 100 ns. Prefetching each event's own lines was not enough. A range's headers, page lists and sheet tails are cold too each time its turn comes, those
misses come one after another, and 40 events can't pay for them. Smaller cases of the same were a free list chained through freed blocks, and Go's nil check, which reads the first byte of a block only to write its last.

## Where it stands

    go test ./internal/state/window -run - -bench 'Copy|Backlog' -benchtime 120x -scale 0.1 -timeout 0

One copy, 128 ranges, full windows, one run each, with the machine's load average at 70 or more on 32 cores. "All" includes the garbage collector. Memory is what the ranges hold for each event of
15 minutes; the price board adds 42 bytes a cell. Pieces are kept in memory here, so storing them is not counted (past-seconds.md has that).

| shape | all, ns | windows | checkpoint | price | memory, B | disk, B | read, µs | load, CPU s |
|---|---|---|---|---|---|---|---|---|
| standard | 223 | 150 | 45 | 18 | 5.8 | 1.26 | 0.5 | 12 |
| standard, at scale 1 (`aedd885`) | 234 | 160 | 53 | 12 | 5.1 | 1.25 | 0.7 | 117 |
| standard, with a copy's share of the reads | 338 | 263 | 45 | 19 | 5.8 | 1.26 | 0.5 | 11 |
| flat popularity | 356 | 231 | 69 | 45 | 9.0 | 2.18 | 0.9 | 21 |
| the popular cells move each minute | 228 | 154 | 45 | 20 | 6.2 | 1.35 | 0.4 | 12 |
| sparse 64-bit ids | 229 | 157 | 46 | 18 | 5.8 | 2.10 | 0.5 | 10 |
| one cell with 50,000 new people a second | 328 | 230 | 74 | 15 | 10.5 | 2.04 | 0.6 | 29 |
| half of the events up to 20 minutes late | 330 | 198 | 104 | 19 | 5.3 | 3.22 | 0.4 | 17 |
| every sender's clock 30 s ahead | 298 | 223 | 46 | 18 | 6.4 | 1.28 | 0.6 | 11 |
| a 10-minute backlog merged in 66 s | 262 | 177 | 68 | 6 | | 1.42 | | |

The aim was 100 ns, and it is missed. The profile is flat: at scale 1 no function has a tenth of the time.

## What is slow

- **Reads cut the rounds short.** A read counts the events that are waiting, which is the third row. Sending a range's reads to one of its replicas spares the other.
- **Other ends.** At scale 1 an end one second off takes 20 µs ahead, and 93 µs behind. One 30 s back, from pieces, takes 119 ms on average over cells picked by popularity,
  as the hottest have millions of actors to recount. An end 30 s ahead, while a log is stalled, takes 170 µs at scale 0.1.
- **The longest call** under a range's lock took 2 to 12 ms of CPU in these runs. First use of a huge page is the suspect, but that was not confirmed.
- **An actor costs up to 29 bytes** while in the window, so a cell where every event is a new person costs more than 12 bytes an event.
- A range's arrays of cells keep their greatest size. Idle cells' slots are used again, but not given back.

## How it is checked

`TestRangeEqualsBruteForce` drives a range at random beside a plain list of events: ages at the windows' edges, echoes, jumps of the present, cuts saved and abandoned, and restarts that replay in another order.
Of ten planted faults, the tests caught eight. One more, a floor not recorded by an idle range, has a test now. The last, using a stale address after the cell index grows, shows only if another range has taken that memory meanwhile.
