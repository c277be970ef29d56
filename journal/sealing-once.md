# Sealing each second once in a load

## The problem

Loading checkpoints is about three quarters of a region's restart. The loader made a layer for each second of each piece.
Late or backdated events spread a second over many pieces, which made many small layers. In a profile of a backdated
load, `placesOf` and `AppendStretch`, which make layers, took 24% of the time.

## What changed

1. A second is sealed after the last piece that may add to it. The loader's histogram has 32 bits, and all is sealed
   when 32 MiB have been gathered, in arena lists. A compile-time check ties the two limits, so that no count can overflow.
   With 16 bits, `TestASecondInManyPiecesLoadsAsOneLayer` finds 65,536 riders who never leave a window.
2. Each cell's totals go into the digest once, not once for each piece. That work was 8 to 9% of a load's profile after the first change.

No format changes.

## Figures

`BenchmarkLoad` with `-scale 0.0078` loads one range that is as busy as at the full load. The two builds ran side by side on a busy machine, three times, with four loads each time.

| traffic | CPU before, ms | after | the range's memory before, MB | after |
|---|--:|--:|--:|--:|
| Backdated fill | 1,034, 1,003, 1,083 | 684, 544, 714 | 35.4 | 26.6 |
| Steady | 425, 416, 483 | 411, 490, 423 | 25.9 | 25.4 |
| Half of the events late | 968, 814, 892 | 449, 638, 490 | 26.9 | 21.2 |
| Harsh | 778, 521, 676 | 540, 576, 586 | 50.9 | 50.4 |

So steady traffic gains nothing. The first change alone, in one run on another day, took the first three rows from 683, 339 and 726 ms to 510, 321 and 390.
