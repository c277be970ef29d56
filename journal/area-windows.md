# Reading and exporting an area's windows

**The problem.** Models need every cell's windows at each minute, and a minute of the full load (3M cells) must export in under a minute.
A past window is recounted from the checkpoint's pieces, and a read did that for one cell at a time: it opened about 60 pieces, and scanned the unsaved log and the table of regular drivers.

| option | verdict |
|---|---|
| Each replica lists and reads its cells in one call | It needs its own failover, waiting for watermarks and fallback on the twin, and a loop that asks again when one range fills a page |
| **List the cells, and then read them as any cells are read** | Chosen. A listed cell is exactly what a read gives. A page can be short, since a listed cell may turn out to have no event |
| Keep each minute's windows as it passes | Late events change past windows, so the copy would be wrong, and it costs those who never export |
| Keep a reader open on each piece, and go cell by cell | Not built. A group's columns would be unpacked once for each of its 128 cells, or cached for 60 pieces at once |
| **Recount up to 682 cells in one pass** | Chosen. The table of actors already had 11 spare bits, which now number the cell, so its memory is bounded as before |

`cells:read` with a past `window_end_ms` uses the same pass. It now gives up its slot between ranges, not between cells. One pass reads at most the range's record, which a single hot cell could already take.
The test of that fairness had asked for one cell 1,000 times, which is now one recount, so it asks for 1,000 cells of many ranges. It fails if the slot is not given up.

The export goes range by range, since a page of the whole world would make a pass in every range for about 80 cells each.

## Figures

    go test ./internal/state/window -run xxx -bench Export -scale 0.0156 -ranges 2

At the full load's density with full windows, a cell takes 16 µs, so the recount of 3M cells is about 49 CPU-seconds. The profile is flat: a fifth is the table of actors.
At scale 0.2 on a machine with three times more work than cores, 600,000 cells took 43 s, and the command used 7 CPU-seconds. That run says nothing about delays.

One run at the full load, with ten minutes in the windows and the nodes on 12 cores of a machine that ran nothing else (`scripts/on-cores 12 DIR --scale 1 --fill 10m`): **2,996,744 cells in 50 s**, for 23 CPU-seconds in the command.
The recount of the load was right. The single read's p99 was 20 to 26 ms during the export, against 12 to 17 around it, so **the gate of 20 ms was missed**. Acks took 70 to 76 ms, against 63 to 68.
One 5 s interval during the export had reads of 73 ms and acks of 170, and so did one after it. The host withheld a tenth of the CPU time in that run.

## A wrong guess

The model test reported cells that were not listed. The list was right: the test kept a slice of the events, which a simulated crash later overwrote.
