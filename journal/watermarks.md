# Watermarks, and commit time as position

**The problem.** A read must say which acknowledged events it holds, for each region, and that figure must move when nothing is sent.

| option | why not |
|---|---|
| Event time, less an allowance | A guess. Late events are allowed for an hour. |
| A token of log positions | Exact, but grows with shards, and says nothing about age. |
| **Closed commit time** | |

Each entry has a commit time greater than the last, and a leader writes an empty entry after 100 ms without one. An ack carries its entry's time.

## One number for three jobs

The first sketch had Raft indexes as positions and times beside them. But commit times are unique within a shard, so they can *be* the positions. A range's version vector is
then its watermark; what the twin has merged is its watermark for us; and nothing outside `quorum` knows an index. It also made the rebuild of a region simple: the new log
copies its twin's entries with the same times, so every checkpoint of the twin is already a checkpoint of the new log.

The cost is that a shard commits at most once a millisecond, and that time can't go back.

## Time can't go back, so it must not go forward wrongly

A leader whose clock jumped an hour ahead would refuse every real event as too old for an hour. Making it step down needs a judge and an election. Instead it stamps with the median of
its voters' clocks, so one wrong clock is outvoted where it stands; with two voters left it takes the earlier, since a stall heals and a leap doesn't. Below that, `platform/clock` ignores a
jump of the machine's clock unless most peers have agreed with it for ten minutes.

That was too slow for the commonest step, of every clock after the machines were paused: one benchmark seems to have had a watermark 28 s old for its whole run. To follow at once would let a minute's error of a shared
time server cost an hour of refused events. So a step forward that the other region has made too is followed after a sixtieth of its length, and 5 s at least. Most nodes of a large region never hear the
other, so one that has followed says so in its frames for 30 s. With six nodes and three, all had followed a step of 28 s after 7.5 s.

The simulator beat the median once: a late copy of an old message made two clocks that were wrong at *different* times look like a majority.

**Not covered:** a region that *starts* with most clocks ahead, while cut off from its twin, commits in the future. Counts stay right, but it serves nothing until real time catches up, or it is rebuilt. See [LOG-5](bugs/LOG-5-clocks-ahead-at-start.md).

## Pull, not push

Ranges pull from any replica of each shard every 100 ms, and [less often](fan-out.md) in a large region. A push would save about 50 ms, which nobody needs, and would give the log per-reader state, flow control and a failover protocol.
With a pull, a reader that is slow, dead or new is the same as any other. Measured from an event being due until the other region shows it, p99 is 250-350 ms at 80 ms between regions.

## A multiplier's watermark

A price at rest is checked as it is read, and gets the range's watermark. One that is about to move has that of its last step, and may not move for a second. So the least that can be promised is a second, plus the age of the
step's inputs. An outside check measured 1.33 s in calm, and 2.08 s once while nodes were added.

| option | |
|---|---|
| Call a value right for as long as it may not change | Not taken: the watermark would vouch for events that the price ignores |
| Step twice a second | Not built: twice the CPU, and no help to a cell that moves in every second |
| **Step just after the beat's pulls are answered**, not just before | 1.21 s in calm, by the same check |
| **Let a step wait out a pause of a log**, if that has lasted half a second | With a pause of 1 s, the oldest watermark in the package's rig fell from 2.08 s to 1.58 |

Neither prices any more often. Over three adds and three removals on one machine the check then saw 1.59 s at most. A pause of more than about 1.2 s still takes a moving price past 2 s, and it then says `partial`.
