# Coming back at full size

**The problem.** A region that lost power must serve full windows within 60 s. Loading alone was reckoned at 15 s, and with no traffic a region was back in 18. Under the full load it took 121.

| step | every range served after |
|---|---|
| Load four ranges at once, in any order | not measured; nodes were ready after 60 to over 70 s |
| Preferred ranges first; one core left free; senders not held for ranges that are replaying | 121 s |
| Ranges catch up together; no rebalancing and no leading while a node loads | 96 s |
| Hopeless reads refused at once; standbys wait until the preferred ranges serve | 53 s |

One run each. Our first guess was the order of loading, and that step made things worse, if anything. The profiles showed that loading had only 38% of the CPU:

- **Catching up unpacks the whole tail of the log, however few ranges want it.** Each newly loaded range dragged the shared reader back to its own checkpoint.
- **The planner saw idle nodes** and moved ranges onto them.
- **Reads that nobody could answer** were forwarded between nodes again and again for seconds, 25,000 of them a second.

## Files that a node did not write

A node syncs each file before it counts on it, and copies its last log segment afresh at every start, so a SIGKILL leaves nothing half saved. We took that to cover all that it could find.
But a directory put back by a plain copy is only in the page cache. The node verified it, told the others that it held those checkpoints, and lost them at the next power cut.

It now syncs everything in its folders before it reads any (`internal/node/dir.go`). Even a clean file costs a flush of the disk: 1,000 took 153 to 179 ms one by one, and 33 ms at 32 at once (`BenchmarkClaimDir`).
That is why it is done in one place, and not by each store as it opens a file: those run in the simulator, one call at a time. `syncfs` would be a single call, but waits for every other program's writes too.

## A change of leader

Killing a log's leader cost 2.4 s of freshness at full size, against under 1 s on one machine, though the election took only 0.7 s. The new leader had to open connections to the twin and the twin
back to it, two round trips each, and then its small backlog was paced like a cut's. With those connections kept open, and anything under 2.5 s merged at once, it is 1.9 s.

## HTTP/1.1 nearly sank the client

Calls went over to HTTP/1.1 because it costs a node less ([wake-ups](wake-ups.md)). On one machine that was a plain gain. At full size, one slow moment made each cell of a shared read ask alone, on a new connection: 17,000 from
one sender, which never recovered. Now calls beyond 24 to a node spill over to HTTP/2, and only 16 cells at a time may ask alone.
