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

## A change of leader

Killing a log's leader cost 2.4 s of freshness at full size, against under 1 s on one machine, though the election took only 0.7 s. The new leader had to open connections to the twin and the twin
back to it, two round trips each, and then its small backlog was paced like a cut's. With those connections kept open, and anything under 2.5 s merged at once, it is 1.9 s.

## HTTP/1.1 nearly sank the client

Calls went over to HTTP/1.1 because it costs a node less ([wake-ups](wake-ups.md)). On one machine that was a plain gain. At full size, one slow moment made each cell of a shared read ask alone, on a new connection: 17,000 from
one sender, which never recovered. Now calls beyond 24 to a node spill over to HTTP/2, and only 16 cells at a time may ask alone.
