# The cost of prices

## The problem

Once the windows and the logs were cheaper, pricing was a tenth of the CPU, and six copies of an hour's history took 18 to 30 GB of the 50 that the full load may have.
With passive standbys, a range's prices are also loaded in every failover.

A profile at scale 0.3 without reads gave pricing 10.8%, or 204 ns an event, apart from the counting that a tick sets off. No part of it was large:

| | share of all CPU |
|---|--:|
| Rewriting the history | 1.9% |
| Listing the changed cells, and their targets | 1.6% |
| Parsing steps, in rewrites too | 1.4% |
| The board's cache misses | 1.1% |
| Keeping what a step replaces | 0.7% |
| Sorting a step | 0.6% |
| Encoding a step; storing it | 0.5% each |

The floor is about 30 ns by estimate: 10 for a prefetched miss on each changed cell in both regions, and 20 for 0.075 publications at 125 ns in each.
But a step has only some 44 quotes at that scale, and each touches its range's structures when they are cold. So much of the cost goes by the step.

## What a publication tells

These are entropies, in bits for each publication, of 350,000 from a real cluster with full windows and 22,000 priced cells a range. The segments took 42 bits.

| | alone | given the move's direction |
|---|--:|--:|
| The time since the cell's last | 5.0 | |
| The move | 1.6 | |
| The change of demand | 3.6 | 3.2 |
| The change of supply | 1.6 | 1.4, or 0.8 given the move and the change of demand |
| A cell's first row in a segment | 1.9 | |

So a varint's least byte was most of the waste. Each field now has columns of its own, under a library's Huffman code. Contexts would save a bit or so of twenty, and were not built.
Wrong guess: that the last move predicts the next. It saves 0.04 bits.

## What each change gained

Three runs of each, in turn, on that cluster's checkpoints and a busy machine.

| | before | after |
|---|--:|--:|
| Bytes a publication, in segments of two minutes | 5.55 | 2.51 |
| The same, of about 45 s | 6.19 | 3.05 |
| A rewrite, ns a publication | 267, 271, 299 | 139, 177, 180 |
| Expiry, which now looks up a cell once and not for each record | 126, 129, 134 | 99, 110, 113 |
| **Reading one cell** from two or three segments, µs | 125, 127, 145 | **289, 310, 331** |
| Loading a range's prices, ms | 8.5, 9.2, 9.4 | 5.0, 5.1, 5.3 |

- The new writer alone, with one counting sort in place of a slice for each cell, took a rewrite from 350 ns to 226. Parsing steps in place, with generated code, took it to 195. Those are single runs.
- That parsing alone, with one probe for a new cell, took a load from 8.2 to 8.9 ms down to 7.4 to 7.9. The rest is from a snapshot that says how many quotes it has, so that the board is allocated once.
  Two thirds of a load are now the replay of steps, which grows with the time since the last rewrite. A region's 128 ranges take about 0.7 CPU-seconds.
- A read is slower because it decodes a block of 8,192 rows. By arithmetic a cell's hour takes about 5 ms, which is less than its unrewritten steps can.

Two clusters ran side by side at scale 0.2, once, on four crowded CPUs. Both stalled for seconds at the same time, and neither gave a wrong answer. In CPU-seconds over two minutes:

| | before | after |
|---|--:|--:|
| Parsing | 1.21 | 0.59 |
| Keeping what a step replaces, in the memory of the last | 0.63 | 0.42 |
| Encoding a step with generated code | 0.43 | 0.33 |
| Sorting keys by radix, and not whole quotes | 0.27 | 0.21 |
| Rewriting | 1.21 | 1.09 |
| **All pricing** | **7.96** | **7.00** |
| All else | 80.0 | 74.3 |

**That is 12% less, or only 5% as a share**, since the rest fell too: 146 ns an event, and far from the floor. The rewrite gained much less there than on full ranges; why was not traced.
A prefetch from an empty table of rings cost 0.2 s, probably to clear its arrays. It now returns first, which was not measured.

## Not built

- Both regions compute the target of every changed cell, though each prices half. A mark on the twin's slots would save about 5% of pricing, but a slot is freed by that same mark.
- A passive standby could keep its board loaded. That saves a survivor 0.1 CPU-seconds in a failover, for about 450 MB in all and parsing each step once more in each region.
- Segments of 16 minutes would spread each cell's first row, but the history expires by whole segments.
