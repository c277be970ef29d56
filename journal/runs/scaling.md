# Scaling out

The largest real cluster had **360 one-core machines**. 1,000 could not be afforded, so everything [beyond that](#beyond-that-not-on-real-machines) is simulated.
The machines share their hosts with other tenants, and differ in speed by a factor of two or more. Every figure for 360 is from one run.

| target | measured | |
|---|---|---|
| 40M events a second on about 400 machines | 40M, with the watermark at most 1.86 s old, in the third of three runs. The first two, before [a fix](#rising-load), held 20M | held, once and narrowly |
| 100M on 1,000 | not run | **untested** |
| Half of 33 cores at 2M a second | 21 | **missed** |
| A region loses power, and is priced within 10 s | within 5 s; no cell went over 3.0 s without a multiplier | held |
| A rack loses power: no window partial, no multiplier missing over 3 s | none partial; 2.3 s | held |
| No answer partial in calm | no window; 106 of 86,464 multipliers | **missed** |

## 360 machines

180 servers a region in nine domains of 20, 80 ms apart, and a witness 40 ms from each. Eight four-core senders, one checker, 256 ranges and 300,000 cells. The only reads are the probes', the checker's and the watch's.
The code is d1e8286 unless that is said. Both regions were healthy within about 20 s of a start. [results/scaling/360](results/scaling/360) has the reports. **No recount was wrong**, over 8.4 billion events.

    export HOST=... NUMBER=... SERVERS=180 SENDERS=8 DOMAINS=9 WITNESS=... STORE=... LOGS=...
    scripts/fleet witness
    scripts/fleet serve --shards 40 --ranges 256                  # each server
    scripts/fleet ready
    scripts/fleet load steps --scale 5 --cells 300000 --sources 3600 --reads 0 --fill 5s --settle 5s \
      --steps 1,2,3,4 --duration 80s --seed 24 --start-at $T      # each sender
    scripts/fleet watch steps 80 --profile-every 20               # the checker, from $T
    twinsurge bench merge steps.*.gz

For faults the load is `--scale 1 --sources 800 --crowd`, and the checker also runs `scripts/fleet check`. To start afresh, stop every node before starting any: one start that overlapped the last cluster had only 178 nodes join.

### Rising load

Steps of 20 s from empty windows. A bold row is the last that held.

| shards | offered | taken | oldest watermark | fresh p99 | ack p99 | cores |
|---|---|---|---|---|---|---|
| 32 | **20M/s** | 20.0M/s | 1.39 s | 0.67 s | 81 ms | 50 |
| | 30M/s | 29.9M/s | 2.6 s | 9.7 s | 541 ms | 55 |
| | 40M/s | 25.5M/s | 10.5 s | 61 s | shed | 49 |
| 52 | **20M/s** | 20.0M/s | 1.19 s | 0.68 s | 80 ms | 63 |
| | 30M/s | 29.8M/s | 6.2 s | 60 s | 35 s | 70 |
| | 40M/s | 28.3M/s | 9.3 s | 53 s | shed | 68 |
| 40, with the fix | 10M/s | 10.0M/s | 1.12 s | 0.66 s | 76 ms | 39 |
| | 20M/s | 20.0M/s | 1.02 s | 0.67 s | 78 ms | 47 |
| | 30M/s | 30.0M/s | 0.93 s | 0.74 s | 81 ms | 54 |
| | **40M/s** | 40.0M/s | 1.86 s | 0.84 s | 146 ms | 64 |

**The hottest cell is no longer the limit.** With [its events combined](../hot-cell.md), a node that had it alone counted 3.3M a second on 0.31 of a core. One shard alone, on 20 such machines, held 3M a second.

**What gave out was the pacing**, with the mean machine about a third busy. In both failed runs a single log's ranges lagged by 1.1 to 1.7 s, in the first beside a machine that was full. Its leader took that for an overload and rationed the twin's events.
They fell 3 s behind and so became a backlog, which gets nothing while any range lags by 250 ms. One log stayed 5 s behind for over 20 s, on a machine a third busy, and every watermark with it.
The busiest nodes' profiles were flat: 29% answering pulls, and 11% syncing the log. After the first run's last step of 70M, a few logs took only a trickle for 90 s, though the region was idle.

Those limits were chosen for ranges that pull every 100 ms. With rounds of 400 ms and hundreds of machines, some replica is always that slow. So from 100 nodes a leader now disregards the first 600 ms of lag (1dddd4a; the run had the same allowance on d1e8286).

**How sure that is.** The third run changed the shards as well as the code, and the machines' speed drifts, so the fix's share is not known. There was no budget to repeat it or to go past 40M, and recovery from an overload was not tried again.
40M is near the limit: the watch, which reads more cells, found no window partial but saw one 2.3 s old on its arrival across the link, and multipliers up to 2.6 s old.

### At 2M events a second

With 32 shards. In calm, after the first 10 s, probed windows were at most 0.7 s old, fresh p99 was 0.63 s and ack p99 75 ms. **The nodes used 21 cores** in both runs, after 25 in the first 10 s; with the concert and the checker, 22 to 27.
The earlier 33 was taken with a concert. The cost with 40 shards was not measured, and will be higher.

| with the concert and the checker | nodes a region | cores each | messages a second |
|---|---|---|---|
| A log's leader | 32 | 0.105 | 470 |
| A log's follower | 64 | 0.074 | 310 |
| Ranges | 83 | 0.040 | 225 |

So the logs are seven tenths of it: each commits 20 times a second on three disks, however few its events. Only fewer logs or fewer commits would halve the cost, and the first would give up the 40M.

| fault | what clients saw | `chaos` beside it |
|---|---|---|
| A domain of 20 machines without power for 20 s. It held only logs' followers | No window partial; no gap in multipliers | 339,206 reads over this and the next, no violation |
| The west's 180 without power for 25 s | The east priced every cell within 5 s of the order to cut the power; the longest gap was 3.0 s. The west was level 22 s after its restart | |
| A domain of 20 without power for 15 s. It held 10 leaders, 30 leases and a coordinator | No window partial; the oldest 1.6 s. The longest gap in a multiplier was 2.3 s, and 774 were partial in those two seconds | 200,696 reads, no violation |

The first rack was too easy by chance, so the machines were renamed and it was done again. Three things were seen and not fixed:

- **Zones went home about 4 s too soon.** The west priced them from windows up to 22 s old, marked partial, while its last logs were still draining.
- **Multipliers are sometimes partial in calm**: 106 of 86,464 in the 80 s before the west was lost, about half of them as the checker started.
- **Leaders bunch.** One domain had 18 of a region's 32, since only replicas are spread over domains.

## 200 processes

Eight eight-core machines, 80 ms apart, at scale 0.1. No answer was wrong.

| commit | what | result |
|---|---|---|
| 86b1b9f | Calm | Multipliers at most 928 ms old |
| | 1,000 streams that come and go | At most 110 MiB more on a node; multipliers at most 1,286 ms old; stream p99 573 ms |
| | 6 nodes added, and 6 removed | At most 1,254 ms old, and none partial; the longest pause 890 ms; removals took 5 to 8 s |
| bfcdf82 | A quarter of the west loses power | No read of windows partial; a multiplier missing for at most 1.92 s |
| | The east loses power | Priced by the twin in about 3 to 4.4 s, and home 16 s after the restart. `chaos` beside it found no violation |

## 100 machines

These runs, and the others on real machines below, are of the first release. The 100 had five more machines to send and check.

| target | measured | |
|---|---|---|
| From 20 to 100 machines, 3.5 times the throughput | 3.9 times: 16M and 17M a second, against 4M, 4M, 4.5M and 4.5M on four clusters of 20. The worst of the first against the best of the second is 3.55 | held, [narrowly](#how-sure-the-ratio-is) |
| About 1,000 messages a second at the busiest node | 518 at 17M a second on 100 machines; at most 965 during faults | held |
| Every promise while machines fail | on 100 machines, no wrong answer, and a watermark at most 1.45 s old outside the cut | held |
| Pauses of about 1 s in a rescale | 0.71 s in one run, and 1.33 s in the other | **missed once** |

## Throughput

Two sites 80 ms apart, 300,000 cells, probes as the only reads, and a load that steps up every 20 s from empty windows. Every recount was right. [results/scaling](results/scaling) has the reports.
A bold row is a run's last before the watermark or acks first passed 2 s. All are of commit 0e13c38, within 20 minutes, and the clusters of 20 were four separate fifths of the 100.
The machines share their hosts with other tenants, and differ in speed by a factor of two or more.

| machines | shards | offered | taken | oldest watermark | fresh p99 | busiest node | its messages |
|---|---|---|---|---|---|---|---|
| 20 (a) | 3 | 2.25M/s | 2.25M/s | 0.38 s | 0.38 s | 0.27 core | 442/s |
| | | **4.5M/s** | 4.5M/s | 0.60 s | 0.46 s | 0.46 core | 446/s |
| | | 5M/s | 4.9M/s | 2.1 s | 17 s | 0.50 core | 457/s |
| 20 (a) | 4 | **3.5M/s** | 3.5M/s | 0.98 s | 0.66 s | 0.42 core | 573/s |
| 20 (b) | 4 | **4.5M/s** | 4.5M/s | 1.18 s | 1.79 s | 0.47 core | 537/s |
| 20 (c) | 3 | **4M/s** | 4.0M/s | 1.04 s | 0.80 s | 0.48 core | 446/s |
| 20 (c) | 4 | **4M/s** | 4.0M/s | 0.78 s | 0.58 s | 0.45 core | 546/s |
| 20 (d) | 4 | **4M/s** | 4.0M/s | 1.02 s | 0.76 s | 0.47 core | 548/s |
| 100 | 15 | 9M/s | 9.0M/s | 0.81 s | 0.69 s | 0.29 core | 507/s |
| | | **16M/s** | 16.0M/s | 1.28 s | 0.86 s | 0.48 core | 523/s |
| | | 18M/s | 17.6M/s | 3.8 s | 9.3 s | 0.52 core | 542/s |
| 100, again | 15 | **17M/s** | 17.0M/s | 1.13 s | 0.82 s | 0.52 core | 518/s |
| | | 18M/s | 18.0M/s | 1.41 s | 3.8 s | 0.50 core | 519/s |
| | | 19M/s | 19.0M/s | 1.60 s | 1.12 s | 0.52 core | 565/s |
| | | 20M/s | 19.1M/s | 2.4 s | 7.6 s | 0.54 core | 525/s |

    twinsurge bench --east $EAST --west $WEST --scale 4.5 --cells 300000 --sources 1000 --reads 0 --fill 10s --settle 10s \
      --steps 1,1,1.556,1.778,1.889,2,2.111,2.222 --duration 160s --seed 28 --start-at $T --part $I/4 --out part$I.gz

Both sizes had four senders and ten sources for each machine, and 20 machines were offered about a quarter of each step. The senders had four cores for 100 machines, and one for 20.
Each node is started with only its name, its region, three addresses in each region, and `--expect 50 --shards 15`.

**What sets the limit.** The tunnel that carries a machine's traffic shares its core, and is not in the node's figure: a node at half a core has filled its machine. At 18M a second the mean machine is about 55% busy, but any one
can lose a third of its speed to a neighbour for some seconds, and a watermark is that of the slowest. 100 machines meet that sooner than 20, which went on until they were 65 to 75% busy.

### How sure the ratio is

- **The machines' speed drifts.** Half an hour earlier, trial builds held 20M on these 100, and 4M, 5M, 5M and 5M on the same clusters of 20. Only runs close in time can be compared: 16M against that 5M would be 3.2.
- **Runs differ.** The same planner held 18M a second at c92d382. With other weights it held from 14M to 19M. [Every trial is listed](../placement.md#rating-the-machines). There was only one set of 100 machines.
- **The 20 machines were not slowed.** The earlier planner (ef5984d), run on (b) and (d) four minutes after the rows above, held the same 4.5M and 4M.
- **Acks count too.** Going only by the watermark, and by what was taken while senders queued, the runs gave 16M and 19M against 4.0M to 4.9M: 3.3 at the worst.
- **It was 2.8 before**: 14M twice at fae987a, against 4M, 5M and 5M. That was on other machines, and with 14 senders for the 100, so not all of the gain need be the code's.

Older code held 3M and 3.5M a second on 20 machines (e709a38, 83d1207), and 6M on 50 (e709a38).

## Faults on 100 machines

Runs of 230 s, with 2M events a second and a concert, and `twinsurge chaos` checking every read beside it. **Each recount was right**, over 491M events. Cells are the longest pause, then the oldest watermark.

| fault | before the fixes (1e146db) | with c92d382's changes | 0e13c38 |
|---|---|---|---|
| None: the first 10 s of the load | 3.7 s, 4.3 s | 0.50 s, 0.62 s | 0.41 s, 0.72 s |
| 2% of the nodes killed at once, and restarted 15 s later | 2.6 s, 2.4 s | 0.92 s, 1.16 s | 0.51 s, 0.75 s |
| Two owners frozen for 9 s | 2.9 s, 1.6 s | 1.87 s, 0.95 s | 0.41 s, 0.72 s |
| A tenth removed during the concert, its own node among them | 3.2 s, 3.7 s | 0.71 s, 0.96 s | **1.33 s**, 1.45 s |
| A tenth added | 1.5 s, 2.1 s | 0.49 s, 0.95 s | 0.83 s, 1.09 s |
| The regions cut for 30 s | drained within 20 s | within 21 s; ack p99 79 ms | within 21 s; ack p99 80 ms |
| Reads that `chaos` checked | 240,813, none wrong | 237,072, none wrong | **no verdict** |

The pauses are those of the probed cells, which a dead node need not have priced. In the last run the checker's machine was shut down by mistake before it had given its verdict.
That run also lost a machine for good as the load began, and the planner was replacing it when the tenth were removed.

The moves made a region [thrifty](../fan-out.md#a-busy-region), and it stayed so, with a fresh p99 of 0.64 s where it had been 0.46. Nodes that gathered the checker's four streams of all zones were often 90 to 100% busy.

## The same faults on 66 machines

One run at 35573ca, with 10 shards and the same load. **No answer was wrong**, over 491M events recounted and 204,985 reads checked. The longest pause was 1.74 s for frozen owners and 0.74 s in a rescale, and the oldest watermark 1.32 s.

## What broke on the way

| at | what | fix |
|---|---|---|
| 200 processes | Reports and plans grew with the region | [Paced, and sent as differences](../control-plane.md) |
| 958 nodes, simulated | A log's follower answered 2,023 messages a second | [Pulls are paced by a budget](../fan-out.md) |
| 100 machines | Two slow machines led logs, and the watermark missed 2 s at any load from 4M a second | [A slow node is given less](../placement.md#machines-that-only-look-alike) |
| 100 machines | The first such rule fed itself: copying made more nodes look strained | It acts sooner, and never during a move |
| 100 machines | A shard for every 2.5 nodes gave some nodes two logs | [One log each](../../docs/guides/sizing.md) |
| 100 machines | Each moving range had every log's follower unpack many seconds of its log, and filled those machines | [The follower sifts out that range](../fan-out.md#a-busy-region) |
| 100 machines | Logs were weighed at half their cost, and the hottest range sat beside one while coordinators idled | [Measured weights, and bulky ranges first](../placement.md#rating-the-machines) |
| 100 machines | Pulls ten times a second cost a busy follower up to 1,200 messages | A busy region pulls every 400 ms |
| 100 machines | Streams were gathered on the planner's node, from every publisher every second | Other nodes gather, and heartbeats are spread out |

## Faults on 50 machines

An earlier run of 270 s at commit 6d5c751: 2M events a second and a concert, with `twinsurge chaos` checking every read beside it. **No answer was wrong**, over 553M events recounted and 393,362 reads checked.

| fault | longest pause |
|---|---|
| Four nodes added to 46 | 1.2 s |
| A node killed, and another's power cut | 2.1 s |
| Two nodes frozen for 9 s | 3.6 s |
| A node wiped, and one rolled back | 2.1 s |
| Four nodes removed | 0.8 s |
| The regions cut for 25 s | drained about 15 s after the heal; acks paused for up to 3.3 s meanwhile |

## 360 machines in the first release

One run at c3c671e: 180 one-core machines a region, with 58 shards, 256 ranges and no `--domain`. The recount of 5.9 billion events was right, and so were 160,000 checked reads. Its reports were not kept here.

In steps of 20 s it held 24M events a second of the standard shape, and 40M of `city`. The next steps, 30M and 50M, left the watermark 6 to 7 s old with most cores idle; for the first, the one hottest cell is the suspect.
The faults came at 2M a second, with a concert:

| fault | result |
|---|---|
| None | Windows were up to 0.8 s old, and multipliers 1.8 s |
| 8 machines without power for 20 s | **Both regions were partial for 30 s**, and some prices were missing for 20. The planner had put logs on machines with consecutive names, and two lost their majority. |
| Those 8 frozen for 9 s | **Partial for 13 s**, for the same reason |
| 30 added and removed | The longest wait was 0.6 s, but **one multiplier in a hundred was partial for 15 s** |
| A 30 s cut | Level again after 19 s |
| 40 streams that came and went | **A node that gathered them ran out of memory** |

## Small machines at half their capacity

Also at c3c671e. On 20 one-core machines at 2M events a second, a 30 s cut had not drained 40 s after the heal, and the drain took **acks to a p99 of 17 s**. A node's return from a power cut took them to 3.3 s.
On six two-core machines at 1M a second such a return made up to 14% of multipliers partial for 15 s, and a restarted region needed 55 s to serve every cell.

## Beyond that, not on real machines

- **200 processes on one machine**, at 4,000 events a second: the planner took 0.06 to 0.10 core, and the busiest log node 610 messages a second ([control-plane](../control-plane.md)).
- **958 nodes, simulated**, with 64 shards and 512 ranges: right through kills, rescales and a cut. At c92d382 the busiest node handled 577 messages a second, 814 with 2% of its region down, and 875 while a tenth were removed.
  The oldest watermark was 0.95 s, 1.57 s and 1.67 s ([fan-out](../fan-out.md)).

## What would break at 10,000

- Every range node pulls from every shard, at a pace that keeps each node under 1,000 messages a second. From about 900 range nodes a region, that pace alone makes the watermark 2 s old. It needs a tier of relays.
- The hottest cell, if its events are of distinct people. Each of its replicas counts those on one core.
- The slowest machine. The more there are, the likelier one is short of CPU at any moment, and the planner takes 10 to 30 s to answer that.
- Status, which lists every node and range.
- The limits of 4,096 ranges and 64 shards, and a plan that every node holds whole.
