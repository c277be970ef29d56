# Changing a log's leader without a pause

## The problem

`concert` must pause no cell for a second. On one machine it never did. On separate machines at the full load it paused for 1.01, 1.12 and 1.72 s,
always when a log moved to the new node and never when the hot cell did. Raft's own hand-over took 1 to 25 ms in the nodes' logs, so the time went elsewhere.

## Four causes

| cause | how we knew | what answers it |
|---|---|---|
| A new leader knows no readers. A copy that is catching up reports five times as often as the one that serves, so for a moment it spoke for its range. The leader took seconds of lag for an overload, and told senders to come back in a second. | Reading `feed.Tracker` for what could stop acks and nothing else. A test shows it; that it caused the 1.72 s is inferred | A lone lagging report counts only once everyone has had time to report |
| The twin found a new leader in two round trips: a probe, a probe back, a receipt, then the events. | Reading | The receipt goes with the first probe |
| The lead went to the second choice while the first was still a learner, and on again 140 ms later. The planner also made the new node a leader while it was taking in copies. | The nodes' logs | Wait for a first choice that is on its way. Move followers before leaders, and leaders last of all |
| **TCP starts slowly.** A connection that had only carried knocks had to take 2.5 MB/s at once, across 80 ms. | Polling the watermarks: the region's own stayed fresh, while the twin's crept for 2 s, in both directions | Ballast: one burst of zeros down each idle connection, beforehand |

## Opening TCP's windows

A bare sender wrote 125 KB every 50 ms down a connection that had been idle for 8 s, between two sites 80 ms apart. One run each; the kernel's BBR and CUBIC agreed within 3 ms.

| | slowest delivery |
|---|---|
| As it was | 228 ms |
| The receive buffer grown at once, by setting `SO_RCVLOWAT` and taking it back | 116 ms |
| **1 MB sent once, 8 s earlier** | **38 ms** |
| 4 MB | 35 ms |

That network had packets of 60,000 bytes, so it was the receiver's window that held things up. With ordinary packets the sender's does too, and CUBIC forgets it
when idle unless `net.ipv4.tcp_slow_start_after_idle` is 0. The bare sender explains 0.2 s of the 2 that we saw; the rest we put down to the first shipments being whole megabytes,
on a node that was also taking in 64 MB/s of copies.

The ballast has a cap. That was 1 MiB in the third run below, and 256 KiB in the fourth and since.

Keeping the windows open with steady traffic would have added a tenth to the bytes between the regions. Once in five minutes, and when the rate doubles, is 1 to 2% by arithmetic.
Having the old leader pass shipments on was not built: it puts the slow start off, and doesn't remove it.

## Result

Scale 1 with 2 minutes in the windows, three 4-core machines a region and a fourth added, one run each.

| | longest pause | fresh p99 | oldest watermark |
|---|---|---|---|
| Before (dd1f39b) | 1,715 ms | 1,498 ms | 1,235 ms |
| The first two causes fixed (575bd42) | 1,018 ms | 1,210 ms | 1,651 ms |
| All four, and a move loads on one core in place of three | 357 ms | 470 ms | 579 ms |
| The same with full windows (50b4754) | 312 ms | 442 ms | 486 ms |

**The wrong guess** was that one machine with a delaying proxy stands in for a long link. The proxy ends TCP at each side, so it has the delay and none of the slow start.
