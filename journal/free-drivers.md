# Free drivers

`free_drivers` is the first figure that isn't a sum: a busy ping takes a driver away, and a late ping can undo either. It has to be exact in any order, for past windows too, and cost nothing while it is off.

**The state is a maximum.** A ping is one number, twice its milliseconds plus one if busy, and a driver's state in a cell is the greatest before the window's end. So order, echoes and repeats can't matter, and the regions agree with no more said.
Memory answers for ends within two seconds of the present, so an entry keeps five such maxima, in 32 bytes.

**Expiry.** Three ways were weighed, and only the last was built.

| way | why not, or why |
|---|---|
| A field on the windows' sheets | Each ping writes two more tallies, on every copy. A long row has no flag left, so the default would pay for a new layout. |
| A list of drivers in each cell, counted on reading | A heap object for each cell, and a crowded cell is scanned by each read. |
| A census: scan the range's table once for each second that is read, and let pings update it | Nothing is scheduled, so nothing can be left uncancelled. A standby never scans. Comparing two censuses finds the prices to look at again, with no hook in the hot path. |

**Pieces keep every ping**, as an actor and a moment. Runs of sightings won't do: a late ping in the next piece may fall in the same second as any earlier one, so no millisecond can be dropped.
Refusing past windows would have let a piece keep only its last seconds' pings, but a late read is how the count gets checked. Grouping by driver should save about half of the bytes, at the price of a sort; it was not tried.

## What it costs

With a life of 30 s, on a machine whose cores were all taken, so only the ratios mean much.

| | off | on |
|---|---|---|
| One copy of the state, ns an event, two runs (`BenchmarkCopy/standard`) | 179, 182 | 325, 348 |
| of which counting, checkpoints, and finding changes | 122, 47, 4 | 198, 90, 37 |
| Checkpoint bytes an event | 1.2 | 5.3 |
| The same with random 64-bit actors | 2.1 | 11.2 |
| Events per CPU-second of a cluster at scale 0.1, run side by side, one run | 184k | 157k |

With [products](products.md) as well, and full windows, a cluster took 1.25 times the CPU and 1.24 times the memory. The guess that a ping would cost 60 to 80 ns a copy was too low by half on that machine.

**Limits.** A range has one table, which is rebuilt whole under its lock, and a census reads all of it. Both take time in proportion to the drivers that pinged in the range within the life.
Millions of distinct drivers in one cell would hold that node's other ranges up, where the distinct counts' tables are split to avoid that. It has not been measured.
`twinsurge compare` leaves the count out, since it needs figures that only grow. The simulator runs without a life for pings; `chaos` has one in half of its runs.
