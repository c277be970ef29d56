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

## Two cores, and readers that keep asking

The [second check](runs/faults.md#a-second-check-from-the-documents-alone) saw three two-core nodes at 400,000 events a second take 43 s, 48 s and over 68. On one machine, with two cores for each node and a cold page cache, the same took 14.
It came back when we added the check's recorder to the benchmark's load, and had a real-time process take half of every millisecond on the region's cores, as a busy host does.

The logs had leaders within seconds, the checkpoints were verified in 4 to 10, and the twin's backlog was merged long before any range wanted it. The time went to loading, which had **23% of the CPU**.
Most of the rest went to refusing reads, 4,500 a second at each node. A refusal was quick, so a shared read fell apart into single ones at once, and each of those was tried at every node, a dozen times.

| after 17 s down, at scale 0.2 with full windows | every range served after | loading's share |
|---|--:|--:|
| Before (f19aba8) | 54.8, 47.2 s | 23, 20% |
| A loader on every core; refusals of reads held by the [damper](overload.md); warming known before verification | 39.3 s | 32% |
| Also: a refused single read keeps its place for 250 ms; the damper five times as strict | 40.7 s | 40% |
| **The damper as it was, `Retry-After` while a range loads, and no 3 s of settling if nobody serves it** | **33.5, 34.8, 36.2 s** | 40, 42, 34% |

The rows were not run side by side, and the host's speed varied. The recorder had the old client library in the first three. With no readers but the recorder, and no writes of the benchmark's, it took 17.5 s.
Without the thief and the recorder, 14.4 s became 13.4, so a fast machine gains little. The run with the last two times recounted 514 million events, and no cell was wrong. Scale 1 was not timed again.

- **The stricter damper gained nothing.** Held calls spill over to HTTP/2, where each costs more.
- **A node counted as warming only once it had verified its checkpoints.** Until then reads searched for it for seconds, and a peer that had verified its own could take it for a serving replica, and give way.
- **Our first guess**, the single loader, was only part of it: a second thread gains nothing from cores that refusals have filled.
- A simpler loop for turning a second's counts into tallies showed no gain in `BenchmarkCopy`, and was dropped. Growing the tables of actors is still 13 to 16% of a load.

## One slow node

At scale 1 that brought a region's restart from 54 s to 29. But the next check had one two-core node that took 59 s to load what another loaded in 11, and **eight ranges went unserved until 69 s**.
Their standbys were on a node that had been serving since 21 s. It loaded all 42 of its standbys before it started any, though 34 of them were served elsewhere.

So there is a turn between the preferred ranges and the standbys, for those whose preferred node is down or still loading, and it gets every core (30a9179).
The plan says which nodes those are. *Warming* couldn't: a node is that until its own standbys are loaded too, and by then so are everyone's.
The other choice was to start each standby as soon as it is loaded, which is what took 121 s above.

Another restart, in a cut, had every range served by 34 s and yet refused a sixth of its reads for 25 s more. A fruitless search marks a loading range as vacant for half a second, and one mark stood for both its windows and its prices.
A region that waits for its twin has no prices, so each read of a multiplier shut out the reads of windows. They now have a mark each (4affaac).

## Full windows, the full reads and a cold disk

Six two-core machines at half the full load, with full windows, had not served every range 115 s after a power cut. Loading had 0.3 of a core on each. Two things had the rest:

- **Reads that nobody could answer**, still. Each read that waits is tried at three nodes every second or two, ten seconds' worth of them are waiting, and the machine's network takes as much again as the node.
  Now a node that serves nothing while its region waits for it refuses reads at the door, and is the only sender of `Retry-After` with a 503. The client library takes that for the whole node, and repeats the refusal without asking.
  It could not do so while one loading range drew the same answer.
- **Verifying the checkpoints**, 4 GB on each node, of which the first loads need a sixth at most. It now starts after those, or after 30 s.

Loading then had 58% of the CPU on those machines and 85% on four-core ones, where it had had 26%. The three nodes served their ranges after 20, 25 and 56 s, with a third less to load than before.
The last had the machine whose host took the most, and led two logs. Its load ended at 29 s, and its replay took 27 more with both cores full, where the others' took 4. We have no profile of that. The rest is [the cost of a load](moves.md#where-a-restarts-time-goes). [The runs](runs/catch-up.md#a-region-restarts) have the figures.

## A rebuild under load

A rebuilt log opens when every range has a checkpoint of its own on three disks, so it waits for the standbys. Those [gave way](giving-way.md) as soon as one node had loaded everything and was no longer warming.
On a busy machine that leaves a load an eighth of its share: the check's profile shows 0.29 s of loading in 4. Now the planner counts every node as warming until the logs are paired, so nothing gives way, and nothing is rebalanced.

That uncovered a second fault. When a rebuild begins, all the twin's checkpoints are from before the new log's start, and such a one is stranded, but only after it has been loaded and has waited for the rest of its turn.
One node loaded 26 preferred ranges and 39 standbys in vain. The log now says where it starts, and an earlier checkpoint is only a head start for fetching the next.

| the same slowed nodes and load | every range served | `region rebuild` ended | every standby served |
|---|--:|--:|--:|
| Before (f19aba8) | 95 s | not in 240 s, with one node's standbys still loading | |
| Every node warming | 62, 75 s | 96, 107 s | 114 s, over 125 |
| No checkpoint from before the start | 58 s | 92 s | 92 s |
| Writing what was fetched doesn't give way either (1a286e8) | 52 s | 93 s | 93 s |

After the last, `compare` found the regions equal, and both reported 199 clashes.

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
