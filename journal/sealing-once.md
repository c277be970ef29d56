# Sealing each second once in a load

**Not adopted: no test has been run on the code.** It is kept as [a patch](patches/seal-once-in-a-load.patch).

## The problem

Loading checkpoints is about three quarters of a region's restart. The loader makes a layer for each second of each piece.
Late or backdated events spread a second over many pieces, which makes many small layers. In a profile of a backdated
load, `placesOf` and `AppendStretch`, which make layers, took 24% of the time.

## What the patch does

1. It seals a second after the last piece that may add to it. The loader's histogram has 32 bits, and all is sealed
   when 32 MiB have been gathered, in arena lists. A compile-time check ties the two limits, so that no count can overflow.
2. It adds each cell's totals to the digest once, not once for each piece. That work was 8 to 9% of a load's profile
   after the first change. The gain was not measured.

No format changes.

## Figures

These are for the first change alone, by the patch's `BenchmarkLoad` with `-scale 0.0078`: one range as busy as at the
full load. Each is one run of six loads, on one core of a busy machine.

| traffic | CPU before, ms | after | the range's memory before, MB | after |
|---|--:|--:|--:|--:|
| Backdated fill | 683 | 510 | 35.4 | 26.6 |
| Steady | 339 | 321 | 25.9 | 25.4 |
| Half of the events late | 726 | 390 | 26.9 | 21.2 |

The noise is large. Runs with the profiler on took 638, 312 and 527 ms before, and 543 (backdated) and 406 ms (steady) after.
So steady traffic shows no gain, and may lose. The largest cost that remains is entering actors in the rosters, at 27 to 33%.

## What is left

- The package's tests, the simulator, and a comparison with brute force that has many pieces in one second, reaches the
  32 MiB limit, and is seen to fail with a 16-bit histogram.
- Three runs of each version in turn, and the time of a region's restart.
- Holding standbys' loads back while the twin's backlog drains, which was not built.
