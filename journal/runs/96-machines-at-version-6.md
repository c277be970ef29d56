# 96 machines at version 6

## The questions, written before the runs

At 9e3ba8e0, 2 × 48 one-core machines took 6M events a second but served 57% of their reads, and shed events at 10M. Since then reads have fixed limits, one slow node holds back only its own reads, and a stalled feed is hedged.
On one machine the scenarios `slow-hosts` and `stragglers` imitate rented hosts. They can't show the cost of a packet between machines, or 10M events a second, which is more than 32 cores can send and count.

1. Do 2 × 48 now hold the large gate at 10M events and 500,000 cells a second, for three minutes? Do nodes still refuse reads on half-idle cores?
2. If not, what do they hold, and where does a busy node's time go?
3. Which change gives what? The same machines also run the build from before these changes, and readers with and without hedging to the other region.

Added after the first runs, for the same machines:

4. Do 45 nodes join three nearly full ones in each region with no cell pausing for 5 s? One machine shows that only with shared cores.
5. What load holds the large gate on the cluster that has grown?

## The answers

**The large gate was missed at every load, even at 4M events a second.** 6M was taken whole with all its reads, where 9e3ba8e0 served 57% of them on another day. 10M was not. Growth kept its promise. **All nine recounts were right**, over 5.7 billion events.

The cluster had 2 × 48 one-core machines, 8 logs, an 80 ms link and four senders of eight cores. It was held for 36 minutes, which is 78 core-hours. Each run was made once, with nearly empty windows and readers pinned to their region.

    scripts/fleet load NAME --scenario large --scale S --sources 1000 --fill 3s --ramp 30s --settle 15s --duration 90s --seed N --start-at $T

"Cities" is the standard load, which has 1.5M cells for each 1M events a second. The other runs had `--cells 300000`, as the earlier runs on 96 machines did. Runs c, d and e followed each other on one cluster.

| run | build | offered; measured for | events taken | cells read | worst 10 s: partial or failed | p99 of acks, reads, wide reads |
|---|---|---|--:|--:|--:|---|
| a | 7f1fc951 | 10M, cities; 120 s | **3.9M** | 311,000 | 78% | shed |
| b | e967de65, before these changes | 10M, cities; 60 s | **6.4M** | 185,000 | 100% | shed |
| c | 7f1fc951 | 6M; 50 s | 5.8M | 289,000 | 14% | failed in the last 10 s, when the senders' own timers were 3 s late. Before that one sender saw acks of 0.1 to 0.4 s |
| d | 7f1fc951 | 10M; 50 s | 8.8M | 486,000 | 54% | shed |
| e | 7f1fc951 | 6M, cities; 50 s | all | all | 0.6% | 1.7, 2.5, 2.5 s |
| f | e3e845fb, intake by the broad lag | 10M, cities; 90 s | 6.6M | 109,000 | 100% | shed, and watermarks 50 s old |
| g | 720c5405, ranges on log followers | 6M, cities; 90 s | all | 264,000 | 76% | 24 s, failed, failed |
| i | 720c5405 | 4M, cities; 180 s | all | all | 0.6% | 0.7 s, 2.5 s, failed. [Every interval](results/96-machines-at-version-6/4M.tsv) |

**In an overload the new build took fewer events than the old one, and served more reads** (a against b). One run each can't separate two causes. Reads now have a sure share of a busy node. And intake stays near the rate at which a range first lagged, which came earlier in the ramp of run a.

**Growth** (h, 720c5405). At 200,000 events a second the founders were 75 to 85% busy, and 45 nodes joined each region. The east had grown after 65 s. No multiplier was missing for over 0.9 s, no read failed, and 23 of 303,511 were partial. Some sends were refused once and then taken. Growth to 100 was not run.

## Why

- **The hosts.** In every 10 s of run i, some machine lost 44 to 63% of its time, and one lost 42% over the whole run. The median lost 8%.
- **A node is only half of its machine's load.** At 4M, nodes with ranges used 0.22 of a core on machines that were 62% busy. The rest is the network tunnel, the kernel and stolen time. So a machine that loses half of its time is full, while the median one is 42% busy. Its reads wait or are refused, and every wide read has a part there.
- **Half of a region holds logs only.** Eight logs take 24 of 48 nodes. At 10M with cities, the other 24 were 86% busy and the log nodes 55%.
- **A loaded region wakes its standbys.** 128 ranges had 157 counting copies at 4M, 202 at 6M and 223 at 10M. So the work grows by up to three quarters just when there is no room. Most wakings were for the planner's own moves ("the plan prefers this node": 172 of 216 in run i, the first placement included).
- **One lagging range stops intake from growing**, and then lets it fall to the rate from before the lag (`ingest/throttle.go`). In run a, shedding began at about 3.5M, with the median machine half idle.
- **One full log leader makes every answer partial.** In run d, log 2 of the east fell 11 s behind its twin while the other seven were within 0.2 s, and it kept its leader. The budgets' list of known cells (`knownCells.sift`) was 18% of that node's CPU.

Six busy nodes with ranges spent 24% of their CPU counting, 19% on checkpoints, 20% on calls and 8% on prices. No function had over 9%.

## What was tried, and failed

| trial | result |
|---|---|
| [Intake goes by the lag of a quarter of the ranges](../patches/intake-by-the-broad-lag.patch), from 12 nodes | Run f. It took 70% more events than run a, but the slow nodes' ranges never caught up, and reads fell by two thirds. It needs those ranges to move first |
| [Logs count for 1.2 times the ranges, not 2.5, and no standby wakes for lateness](../patches/ranges-on-log-followers.patch) | Run g. Copies fell to 153, but followers with ranges filled up, and acks took seconds. The two changes were not timed apart |

A wrong guess: the log followers looked half idle by their own CPU, at 0.12 to 0.2 of a core. Their machines were not, as they send the most bytes.

## What to try next

1. Readers that may ask the other region (`--unpinned-reads`), which these runs did not try. They are the only step that helps a read while a host takes half of a machine.
2. Move a log's lead off a full machine as soon as its merge falls behind.
3. Stop the old copy counting as soon as a planned move has ended, and make no move for balance while the region is loaded.
4. Give the nodes two cores each, so that the tunnel and a slow spell don't fill them. The gate names one-core machines, so that would explain the miss, and not cure it.
