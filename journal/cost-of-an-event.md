# The cost of an event

## The problem

After [the state was packed](packing.md), the full load ran at 459,000 events per CPU-second against a target of 750,000. Prices in the log, their history, digests and budgets had each added to the cost:
at scale 0.3 with reads, `98b3198` took 15% more CPU than the first release (236,000 events per CPU-second against 271,000, medians of three), which is all that we allow ourselves.

A profile at scale 1 with six minutes in the windows had no function over 5%. But it showed three costs that nobody had meant to pay:

| | share | |
|---|--:|---|
| Storing prices | about 9% | Every checkpoint wrote all 3 million quotes, which is as many bytes as the events' piece. The history's rewriting was 4% |
| Asking whether an event's cell is new | 3.4% | One cache miss after another, whenever the budget for cells is being watched |
| Copies of the same bytes | 5% | A follower copied a batch out of the envelope, out of Raft's message and out of the entry |

## How small gains were measured

Equal runs differ by more than any of these. So two builds of `BenchmarkCopy` or `BenchmarkRewrite` ran at the same time on the *same* core, on each of four, and were compared by CPU time. That repeats to about 1%.
In a cluster, both ways were built into one program, drawn at random for each call, and compared in one profile.

## What changed

| | before | after |
|---|--:|--:|
| A checkpoint keeps the last snapshot of the board, and the history's steps bring it up to date. A new one is made when the history rewrites those, as a rule every eighth time | 1.2% to pack it | 0.2% |
| Large fields point into the message that they came in (`platform/wire`) | 4.1% in `Unmarshal` | 2.8% |
| A split's memory is cleared before events are scattered over it | 373 samples | 270 |
| A busy second's tallies grow by 4 KiB, not by 256 bytes, each under the arena's lock | 123 ns in the windows | 114 |
| A piece's entries are grouped with their misses overlapped, and small counts are coded from a table | 53 ns in a checkpoint | 47 |
| The history's records are rewritten 64 at a time | 7.8 s | 6.2 s |
| A span's cells are looked up together | 2.8% | not measured alone |

The shares are of a node at scale 0.3 with 70 s in the windows. A load now replays up to eight checkpoints' steps, by arithmetic about 1% more work.

## Result

The 15% is met: at scale 0.3 with reads the median is now 6% *below* the first release, though the runs overlap, and dropping hedged reads is a part of that. At scale 1 the result is 481,000, which is 6% more CPU than the first release
and **far from the target**. The 459,000 was on another machine and without the history, so this work's own gain at scale 1 is not known. The harsh shape **misses** too, with 1.4 to 1.6 times the standard's cost:
it has more of every cost that goes by the cell, and 60% more bytes. [The runs](runs/one-machine.md#against-the-first-release) are listed.

## Tried, and not kept

In ns for each event and copy:

| | standard | harsh | |
|---|--:|--:|---|
| A standby that counts once a second, in rounds of 16,000 | 165 against 166 | 282 against 297 | Only for half of the copies, and a read of one would wait 2 ms |
| An index of cells that is a third full at most, with a shorter hash | 167 against 166 | 288 against 297 | 3% more memory |
| Tables of actors that are rebuilt to 58% full, not 66 | 218 against 215 | | 5% more memory |
| `GOAMD64=v3` | 192 against 194 | | It wouldn't start on older processors |
| Profile-guided optimisation, for the third time | 165 and 186 against 162 | | These ran on different cores |

Prefetching an entry's blocks before they are sorted changed nothing either.

## Why 750,000 is out of this design's reach

The standbys do half of all sorting, counting and checkpointing, which is about 30% of the CPU. **If they cost nothing at all, the result would be about 690,000.** Each way of making them cheaper gets a part of that:

| a standby that | would save | but |
|---|--:|---|
| Is [fed with the publisher's pieces](moves.md#a-standby-that-is-fed-with-pieces) | up to 19% | It is 15 s behind, so it answers no read and takes a second longer to take over. Built as a trial |
| Counts from its own pieces, with the events waiting in memory meanwhile | 4 to 6% | The same delay, and nothing is saved once it is read, as it is under the standard load. Not built |
| Counts as now, and takes the publisher's checkpoint as its own | 8% | Both must cut at the same entry of every log and agree on which cells have left memory, and it must be able to go on alone at any moment. That is a second protocol on the path that guards the only copy of the totals. Not built |

The last is the one to try next. The target also needs the logs' and the scheduler's share to fall, and [fewer shards and a whole beat](wake-ups.md) buy that with room to grow and with the time of an ack.

## The tricks that gained little

**Steering the collector stays.** It is for memory, and shows once there are many identities. Two clusters side by side took a new source for every ten events, at scale 0.07 for 140 s,
which leaves about as many bytes of identities as an hour of the full load. Steered, they held 3.5 GB, and without it 4.6. Both used 0.86 of a core.

**Raw socket calls stay.** They [don't show at scale 1](one-way-in.md), where a node is seldom idle, nor without reads, where there are few calls. They were deleted for that in `d064cf1`.
But at scale 0.3 with reads, a program that used them in half of all seconds, scattered over two minutes, took 1.88 cores in those and 2.02 in the rest. A second run gave 1.91 and 2.03.
The median seconds differed by 11% and 3%.
