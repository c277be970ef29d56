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

## On real processes

All at scale 0.03, with nodes and senders on four cores that other work also used. No recount was wrong.

**The rush decides nothing here.** With six nodes a region, 11 ranges still lie on nearly all of them, and maps are a small part of the reads. Three runs each, in turn, with `--shape metro`:

| | each cell | 7 | 6 |
|---|---|---|---|
| Cores | 2.10, 2.05, 2.16 | 2.19, 1.91, 2.30 | 2.32, 2.24, 2.12 |
| A map's p99, in ms | 254, failed, 426 | 137, failed, 397 | 131, 179, 196 |

In the two runs with failed maps, the senders themselves ran 86 and 656 ms late. The gain is in the count of nodes asked, and needs a larger cluster to show.

**The stadium** (`--scenario stadium`) is the concert's 50,000 riders a second in 50 adjacent cells, 48 of them in one range. It does as the concert does.

| | longest pause, ms | adding, s | removing, s | ack p99, ms | read p99, ms |
|---|---|---|---|---|---|
| The gate | 1,000 | 60 | 60 | 100 | 20 |
| The stadium, at 7 | 318, 347, 277 | 18, 17, 18 | 6, 5, 5 | 86, 84, 73 | **57, 69, 36** |
| The stadium, each cell by itself | 269 | 6 | 8 | 71 | **37** |
| The concert, at 7 | 286 | 19 | 5 | 66 | **40** |

Every run missed the gate for reads, whatever the hashing, so that one is still to be judged on cores of their own.

## What it broke

- **A released Go client loses more than a hop.** Its benchmark recounted 28 million events rightly through a new cluster. But once it forgets cells, after about a million, it keeps one epoch for each zone and *old* range.
  It then takes a lower epoch from another real range for a stale answer, and returns an error: for 1,179 of 2,401 cells with `RememberedCells: 1000`, and for none with the default. No server can mend that without falsifying epochs.
  The released Kafka sink files cursors by the old hash, and [is refused](bugs/KAFKA-2-an-earlier-sink-resumes-in-other-ranges.md). The changelog has the step.
- **The console looked for traffic in the first 16 ranges**, and a small town now lies in one. It takes the fullest.
- **Fault tests used a few adjacent cells to reach many ranges**, and would have gone on passing with one. Those in `test/` and `test/promises` now spread their cells. `chaos` and `test/outside` need neighbours in different ranges, and run with resolution 9.
  One minute of `chaos` at 7 had no violation. Nearly half of the simulator's seeds hash a parent.
