# Neighbours share a range

## The problem

Cells were hashed one by one, so a map of 300 asked 116 of 128 ranges, and so nearly every node. More machines made a read dearer, and it failed if any one refused ([runs](runs/separate-machines.md)).

## The options

A range is now the hash of a cell's parent, by the stored `--range-resolution` ([the bytes](formats-for-signals-and-parents.md#the-range-of-a-cell)). The price is skew.

**The benchmark's `city` can't show that.** Like every earlier shape it scatters its cells over 448 zones, so no two busy ones share a parent, and all resolutions came out alike.
So there is a new shape, `metro`, with the same popularity in cities of 15,000 adjacent cells, the busiest 49 under one parent. The *compact city* is harsher: one city, whose density falls by e every 2 km from its centre.

These are counts over a million drawn events and 500 maps, with 128 ranges. A node's load is from packing two replicas of each range greedily.

| | each cell | 8 | **7** | 6 |
|---|--:|--:|--:|--:|
| Ranges for a ring of 7 | 6.8 | 2.7 | 1.6 | 1.2 |
| Ranges for a map of 300 | 116 | 43 | 11 | 3.8 |
| Nodes for that map, of 40 | 40 | 29 | 10 | 3.7 |
| The busiest range: `standard`, 3M cells | 7.2% | 8.4% | 7.0% | 7.1% |
| `city`, 3M cells | 0.9% | 0.9% | 0.9% | 0.9% |
| `metro`, 20 cities | 0.9% | 1.4% | 1.7% | 4.3% |
| `metro`, 2 cities | 1.1% | 1.5% | 3.8% | 10.6% |
| The compact city | 2.0% | 3.9% | 15% | 50% |
| The busiest of 12 nodes against the mean, in the compact city | 1.0 | 1.0 | 1.0 | 3.0 |
| Of 40 nodes | 1.05 | 1.0 | 3.1 | 10 |

**7 is the default.** It is the finest that makes a map a dozen calls. 6 puts half of a compact city on one core, and saves seven calls.
Splitting a crowded parent was not built: a range's cells would have to change hands while it runs, with their checkpoints, leases and history.
