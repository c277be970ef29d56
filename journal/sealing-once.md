# Sealing each second once in a load

## The problem

Loading checkpoints is about three quarters of a region's restart. The loader made a layer for each second of each piece.
Late or backdated events spread a second over many pieces, which made many small layers. In a profile of a backdated
load, `placesOf` and `AppendStretch`, which make layers, took 24% of the time.

## What changed

1. A second is sealed after the last piece that may add to it. The loader's histogram has 32 bits, and all is sealed
   when 32 MiB have been gathered. A compile-time check ties the two limits, so that no count can overflow.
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

## The arena's lock

Those figures are for a version that gathered in the arena's lists, one load at a time. In a cluster filled by live traffic it was **slower** than the old loader in three restarts of three (below).
Each 256 bytes of a list took the arena's one lock, for which a node's loaders queued. The loader now cuts its lists from whole pages, and uses the runs again.
With `-scale 0.001 -loaders 7` on four cores, three times in turn, seven loads took:

| ms | a layer for each piece | the arena's lists | whole pages |
|---|--:|--:|--:|
| Steady | 117, 101, 101 | 188, 111, 94 | **102, 105, 78** |
| Backdated | 262, 290, 245 | 216, 195, 262 | **151, 152, 118** |

Three earlier pairs of steady loads had 115, 100 and 109 ms for the first, and 198, 148 and 155 for the second. Counting takes the same lock once in 64 events, which may matter on a node with many cores.

## A region's restart

Six nodes shared three cores of a busy machine, at scale 0.1 with reads and full windows. The east was dead for 10 s. One cluster was restarted with each build in turn, and its recount at the end was right.
The new build also has standbys wait for the twin's backlog during a node's first 30 s, and still had the arena's lists.

| seconds from the start | serves every cell, before | after | within 2 s of the twin, before | after |
|---|--:|--:|--:|--:|
| After the benchmark's backdated fill | 21.2, 18.0 | 12.4, 14.2 | 22.3, 19.0 | 17.2, 18.6 |
| After 15 minutes of live traffic | 10.7, 10.5, 10.2 | 11.1, 11.1, 12.8 | 15.9, 16.1, 16.6 | 16.8, 17.5, 18.6 |

So most of the published 21 to 24 s came from the fill, and a cluster of steady traffic never took so long. **The full load was not timed.**
Holding standbys back by itself made the region whole after 16.6 s against 20.1, in one pair, and served no sooner (13.4 against 12.8). It waits only for ranges that another node serves, so a dead node's ranges are not delayed.

Of the east's 18 CPU-seconds in the first 10 s, loads took 7, opening and replaying the logs 2.3, and new pages 1.

## The rosters

They are 37% of a steady load, at about 43 ns for each sighting. No part is rebuilt, and the time is spread over hashing, the search of a bucket and the stamp.
About a quarter of the sightings repeat a driver of the next piece. A small cache in front of the roster might skip those, for an estimated 7% of a load, and 3% of a restart. It was not built.
