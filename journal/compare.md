# Comparing the regions without stopping traffic

**The problem.** Under traffic the regions never hold the same events at the same instant, so reading a
cell from each and comparing raises a false alarm for every busy cell.

**The options.**

- *A digest of each range at an agreed position.* Exact for every cell, but a replica would have to keep, or
  rebuild, its state as of a position in every log of both regions. That is work on the hot path for a rare
  command. Not built for it; [the comparison that runs all the time](overrides.md) found a cheaper way later.
- *Only past windows.* They hold still, apart from late events, but say nothing of the totals, where an error stays for ever.
- *A sandwich.* Counter shards only grow. Read east; read west once its watermarks have passed the end of that
  read; read east again in the same way. West must lie between. It needs nothing from a node but a scan.

We use the sandwich, on the totals of every cell and on the past windows of a sample that favours the busiest.

**What it leaves open**, at `bench --scale 0.1` (200,000 events/s), on a machine that had other work:

| | time | totals: exact | totals: only bounded | windows: exact | windows: only bounded |
|---|---|---|---|---|---|
| under load | 8.3 s | 198,511 | 73,116 | 1,629 | 371 |
| load stopped | 8.1 s | 275,669 | 0 | 2,000 | 0 |

So under load about a quarter of the cells are checked only to within their own traffic of a few seconds. A
cell that is seldom busy is exact on a later run; the hottest cells' totals never are, until traffic stops.
The command took 411 MB and 5 CPU-seconds for that.

**What we changed.** Ranges were first compared 32 at a time. Each group waits twice for the watermarks, so
even 49 cells took four groups' waits. Groups are now sized by their cells, about 500,000.

**That it can fail** is shown twice: against fake regions with planted errors (`internal/operator`), and
against the east of one real cluster and the west of another that lacks one event in 2,000 (`test`).
