# The cache misses that remain at the full load

**What this entry calls kept is not in the product.** It is [a patch](patches/prefetch-and-fixed-headers.patch), since version 5 takes fixes only.

**The problem.** With full windows we do 700,000 events per CPU-second against a target of 900,000, and the reads add 1.3 to 1.6 cores against 1.
[One load](cell-sets-prefetch.md) had taken 4% of all CPU, so the same profile (`263c8dce`, 2 × 6 machines of two cores, 67 CPU-seconds) was read by line for more,
with the runtime's time charged to its first caller of ours. **There is no second such load.** No other line of our Go has 1%, and both targets are still missed.

## The roofline

The target needs 22% less CPU. These are the shares that a local change could touch; some overlap, and they include the reads.

| | share | its largest part |
|---|--:|---|
| Allocating | 6.1% | Parsing the mesh's frames, 0.6% |
| Protobuf by reflection, with its allocations and copies | 5.2% | The same, 1.8% |
| The collector's marking | 4.4% | Not traced: the heap's profile is sampled too sparsely |
| Maps | 3.6% | 0.24% |
| `live.shift`: a read whose window ends after the range's present second | 2.8% | A miss at the start of each chunk, 0.7% |
| `memmove` and `memclr` | 4.6% | 0.4% |
| `Splitter.Sort` | 1.5% | Writes to fresh memory |
| `live.addLayer` | 1.5% | One load, 0.7% |

Halving every row would save under 15%. System calls and futexes take another 18%. So the target needs [fewer wake-ups](wake-ups.md) or less work for each copy, and prefetching won't reach it.

## Kept: prefetching a read's sheets

A shift searches four sheets. At the full load's density each of the three old ones has about 37 chunks, of which 5 to 7 cover the cell: 1 KB, behind three dependent misses.
Three rounds of overlapped misses would take under 1 µs, and passing over half of those bytes at about 1 ns each another 1.5.

All ways were built into `BenchmarkCopy` (scale 0.03, 4 ranges, full windows) and drawn at random for each call, with the caches emptied before every 16 reads.

| | µs a shift, in three stretches of one run | |
|---|--:|---|
| As it was | 8.2, 8.6, 8.9 | |
| **Prefetch the sheets, their skip tables and then their chunks** | 6.3, 6.3, 6.9 | Kept. With 32 reads between emptyings it gained 14 to 21% |
| Skip over extras without a branch, alone | 7.9, 7.9, 8.3 | [Not kept](patches/branchless-extras.patch): a second parser of the format, for 0.2% of all CPU |
| Both | 5.8, 5.7, 6.3 | |
| Both, and one comparison for a chunk's bounds | 5.8, 5.8, 6.3 | Nothing |
| All three, and prefetch the loose tallies and unsealed events | 5.6, 5.7, 5.9 | Too little |

A quarter of 2.8% suggests **0.7% of all CPU, or 0.05 of a core**. It was not timed at the full load.
With warm caches nothing shows either way: `read-ahead` took 2.4, 3.3 and 3.6 µs before, and 2.3, 3.8 and 2.4 after, in turn.

Clusters at scale 0.25 on four CPUs of a busy machine, in turn, did 432, 417 and 401 thousand events per CPU-second before, and 398, 394 and 433 after.
The single read's p99 was 36, 26 and 35 ms before, and 36, 40 and 42 after. Their windows held only seconds, and shifts were under 0.2% of both builds' profiles, so those runs check the answers and can't show the gain.

## Tried, and not kept

**Prefetching in `addLayer`** was the wrong guess: its line looked just like the earlier one. Counts took 3.0, 3.7 and 3.3 ns a tally as they are, and 4.0, 4.4 and 4.2 with the addresses collected first.
A standby's took 3.4, 3.1 and 2.5 against 4.3, 3.8 and 3.4. Their places rise, so the processor probably sees them coming. Fares gained (18 to 20 ns against 14 to 16), but they are a tenth of the function.

**Warming a split's memory in another way.** `clear` is a `REP STOSQ`, which was suspected of leaving the cache cold. It doesn't. In ns an event, for 12,000 events and cold caches, three runs:

| | `clear`, as it is | nothing | a load for each line | a store for each line |
|---|--:|--:|--:|--:|
| Memory used before | 3.2, 1.8, 2.7 | 7.0, 5.4, 5.6 | 5.4, 2.0, 3.2 | 4.8, 2.0, 3.1 |
| Fresh memory | 6.9, 5.6, 5.0 | 6.5, 5.7, 4.6 | 6.0, 5.7, 4.7 | 6.4, 5.5, 5.0 |

## Not built

The gains are estimates from the profile.

| | might save | but |
|---|--:|---|
| Reuse the splits that leave the feed's cache | 1 to 2%, in regions of over three nodes | A local reader may still point into one, so it needs a count of references, and a mistake would miscount |
| Generated Protobuf code for the mesh | 1% | It changes how every message is parsed |
| Prefetch the cells of a many-cell read together | 0.5% | Each range must be locked twice |
| Don't merge a sheet in a read when it is about to leave the longest window | up to 0.5% | A range whose present has stalled needs the merge |
| Find `express` handlers in an array | 0.2% | |
