# Moves with no fixed pace

## The problem

At the full load an add took over 220 s and a removal 161, on machines that were less than half busy. We had put that down to [giving way](giving-way.md). Arithmetic says otherwise.
A fourth node takes in 64 replicas and 32 kept copies, of 21 MB each:

| step | its pace | time for it, reckoned |
|---|---|--:|
| Fetching 2 GB | a third of 64 MB/s | 95 s |
| Loading 900 million events, at 60 to 80 ns | a third of the spare cores, so one of four | 55 to 70 s |
| Replaying the log | ten times its speed, once for each batch | 3 to 4 s each |
| Three logs of about 200 MB | 10 MB/s, and twice the log's own rate | 30 s, beside the rest |
| The planner | 16 ranges or 256 MB at once, so about eight batches | each waits for all of these in turn |

Every row but the second is a constant that knows nothing of the machine. The ten seconds before a lease moves, which we suspected, cost nothing: they apply only to a replica that has been late.

## What replaced them

| was | is |
|---|---|
| Two rate limits on checkpoint copies | None. Fetching stops while 32 MB wait for a commit, and a commit gives way. |
| `trickle`, a queue and a rate for a log's learner | Raft's own window, cut from 16 MB to 4. A replica that is behind sets its pace by saving, and [rests if it can wait](beside-live-traffic.md#a-concert-the-logs-copy-did-not-give-way). |
| `replaySpeed`, and none at all for a node that returns | Any replay that nobody waits for rests seven times as long as it worked, while either end is 80% busy. That is [the drain's](backlog.md) signal. |
| A third of the spare cores for a move | All but one. They give way as before. |
| Batches of 16 ranges, or 4 in a thrifty region | One batch, of up to 128 |
| Two deadlines, after which a load stops giving way | One, of two minutes |

The turns stayed, but one fact now decides them and the giving way: whether another node serves the range. So a node that returns loads and replays everything before it serves anything.
It used to serve its preferred ranges while the same actor replayed its standbys at full speed, which we take to be why its multipliers were partial. After a region's restart the standbys now give way too, except in a rebuild.

**Not built.** Putting loads in the [admission](admission.md) queue: that shares one process's turns, and a load must also yield to etcd, the kernel and other nodes on its cores, every 200 µs.
And serving a range before it has replayed the log: it would meet the target for a restart with answers that are half a minute old.

## Result

At the full load and a concert, on four-core machines, a fourth node carried its share after **45 s** in one region and **58 s** in the other, and a removal took **47 s**. No ack's p99 passed 55 ms.
On two-core machines at half the load, a node's return from a power cut left nothing partial. [The runs](runs/catch-up.md) have both.

## Where a restart's time goes

A load costs 60 ns an event on a quiet core (`BenchmarkCopy`), so one copy of the full load is 110 CPU-seconds, and no order of loading changes that. The profile is flat: 32% in the tables of actors, of which a third is growing them,
30% decoding, 18% counting and 10% packing seconds. Reading short records without a padded copy took 3 to 4% off. Half the time would need pieces that hold the state as it lies in memory.

## A standby that is fed with pieces

A standby counts every event, as the publisher does. It could take the publisher's pieces instead, every 15 s. The trial (3e6dcd9, `BenchmarkStandby`) fed a second copy so, with eight ranges as busy as at the full load,
and found its windows equal in 100,000 reads. Three runs side by side on a shared machine, in ns an event:

| | counts every event | is fed pieces |
|---|--:|--:|
| Windows | 84, 98, 118 | 60, 65, 73 |
| Encoding its own checkpoint | 32, 36, 40 | none |
| Behind by | 0.1 s | up to 15 s |

That saves about 70 ns in each region, or 0.3 of a core at the full load, and no memory. But such a standby can answer no read, and before it takes over it must replay up to 15 s of log: with three nodes, 5 million events on each survivor,
or about a CPU-second. Prices are missing for 1.9 s of the 3 allowed already, and freshness has no second to spare. **So the standby counted**, until [it could wake sooner](passive-standby.md). The trial was not run in a cluster.
