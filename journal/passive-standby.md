# The passive standby

## The problem

Both replicas of a range counted every event, in each region. A build with one replica took a third less CPU, but nobody had killed one of its nodes.
The gates are that windows are fresh again within 2 s of a death, and multipliers within 3 s. A lease takes 2 s to run out, and a new holder about 0.4 s to price.

## The options

A node that dies at the full load leaves 43 ranges, with 600 million events in their windows.

| a standby that is | ns for each event | CPU-seconds to take over | memory |
|---|--:|--:|---|
| **Active**: it counts, saves and applies prices | about 140, in a cluster | 0 | a copy |
| **Passive**: it copies the publisher's checkpoints, and keeps them loaded | 40 | under 2, by arithmetic: 15 s of log, and the prices | 0.9 of a copy, and no board |
| **Cold**: it leaves them on its disk | 0 | 13 more: a load takes 18 to 26 ns for each event in the windows | none |

Cold was the plan, with a load that is nearly free. **That load was not built**, for this arithmetic. A range has 1.3 million actors to look up, 19 MB to read and check, and 35 MB of fresh pages to fault in.
That is 60 ms at the very best, against 250 now, or 2.6 CPU-seconds for a node's ranges, and twice that with harsh traffic. Mapping the layers would spare only the counts, and not the actors.
Worse, the cost goes by the load and the spare cores don't. A region at half of its capacity would need over 5 s, and more with every gain in efficiency. What a passive standby replays is a fixed 15 s of the work that it has saved.

So the standby is passive, and **cold only as far as a takeover could load in 25 ms** on each core. That is a third of them at a tenth of the full load on a large machine, and none at the full load.
`--cold-standby-load 1h` makes all cold. Below 20,000 events a second on a node standbys stay active, since that costs under 1% of a core and lets reads fail over at once.

[An earlier trial](moves.md#a-standby-that-is-fed-with-pieces) of the same idea was dropped because freshness had no second to spare. Two things changed that. The standby wakes after 0.8 to 1 s of silence, so its replay overlaps the lease.
And the twin answers for the windows meanwhile.

## Who decides

The planner marks a node down after 2.5 s, which is too late, and may be the node that died. So the publisher sends heartbeats to its standbys, and the plan doesn't change.

- **A heartbeat says that the publisher lives, holds the lease and saves; not that it keeps up.** Otherwise an overload would wake every standby, and add a sixth to the load. A publisher that is 3 s behind, or on probation, does wake them.
- **Silence is counted in the standby's own beats**, so a pause of the standby or of the whole machine wakes nothing.
- **The lease is measured in the log's time.** At first any log that stood still for 2 s woke all its standbys, which could do no better.
- **A false alarm that ends before the replay begins costs only the prices' load.** After that the windows have left the publisher's checkpoints, and must be loaded whole to turn passive again, four ranges at a time.

## The result

All runs had the nodes and the senders on the same four cores of a busy machine, with their data in memory. Every recount was right.

At scale 0.3 without reads, with under a minute in the windows, in turn:

| | active | passive | cold |
|---|--:|--:|--:|
| Events per CPU-second, thousands | 474, 423, 412 | 479, 493, 503 | 499 |
| Feeding, counting, saving and preloading, ns an event | 685, 756, 673 | 520, 476, 449 | 383 |
| Memory, GB | 3.6, 3.7, 3.8 | 3.1, 3.1, 3.0 | 2.6 |

That is an eighth less CPU, and not the third that was hoped for: counting had become cheaper meanwhile, and every node still reads every block.

| with passive standbys | scale | fresh p99, ms | longest without a multiplier, ms | |
|---|--:|--:|--:|---|
| `kill-node` | 0.3 | 1,338 | 1,971 | |
| `freeze-node` | 0.25 | 1,677 | 2,214 | |
| `kill-node --shape harsh` | 0.2 | 1,843, 1,626 | 2,317, 2,432 | The second with the twin's answers |
| `kill-node`, full windows | 0.15 | **2,214** | **3,046** | Acks too had stopped for 1.8 s. A takeover could then spend 100 ms on cold loads, and served only within 250 ms of the clock |
| The same, with both mended | 0.15 | **12,288** | **6,810** | By mistake, a second cluster and its senders ran on the same cores. That one was all cold, and took **13,312** and **9,421** |
| The same, alone | 0.15 | 1,114 | 2,125 | It held 6.2 GB, so the full load will **miss** its 18 GiB |
| `kill-domain`, 18 nodes | 0.08 | | 2,010 | Nothing late or shed |
| `concert` | 0.15 | 331 | 328 | A read's p99 was **91 ms**. With active standbys it was 162, and the pause 890 |

After `kill-region` at 0.2, every cell was served in 11.5 and 13.3 s. The ranges were level after about 6; the rest was reads being refused on full cores.
Standbys woke for no visible reason about once in a run, when 0.6 s of silence could do it. That was not traced.

## What broke on the way

- **The regions were never compared again**, in nearly every seed: the judge waited for two digests from each region. A publisher now says that it counts alone, once its standby has said that it has nothing of its own.
- **A checkpoint was 22 s old** in `paused-owner`, against 15. Two active replicas had saved in turn. A woken standby now saves at once, and a saturated publisher twice as often.
- **40 of a node's 43 standbys were on one other node**, which never mattered before. The first plan of three nodes now alternates them. Larger regions still have such pairs.
- **Full disks of 400 KB stayed full** after a one-way cut, in 3 of 12 simulated runs against none. A passive standby makes more commits, and old catalogs were deleted only once a round. Deleting them at the commit left 2 of 33.
  The same stall has been seen with active standbys: the log eats its last room before a trim.
- **A lone publisher that was short of CPU kept its lease**, since it was neither 3 s behind nor an outlier to the planner. In the simulator up to a fifth of its prices were partial for as long as that lasted, where an active standby takes over within 5 s.
  Its heartbeat now says when it has been late for 7.5 s, and a standby whose own node is on time wakes. That was not measured on real processes near capacity.
- **The planner's test for a lagging node** compared a range's two replicas. One whose standby is passive is now held against the region's foremost.

## Considered, and not built

| | would give | but |
|---|---|---|
| Checkpoints every 5 s | A third of the replay | Every piece names every driver who is pinging: 0.5 bytes an event more, on 1.3 |
| Pricing from the twin's windows while a cold standby loads | All of cold's gains | A second way into pricing, which fails in a cut |
| Keeping only the actors loaded, and loading the counts after the takeover | Half of passive's CPU and memory | A range that is half loaded can't be read, saved or digested |
| A standby that counts, and takes the publisher's checkpoint | A fifth of passive's gain | Both must cut at the same entry of every log |
