# Runs on one machine

This page is mostly about one machine. [full-load.md](full-load.md) has 30 minutes and more of the full load on separate machines, and the failures at that size; [scaling.md](scaling.md) has larger clusters.

| target | measured | |
|---|---|---|
| The full load and its steady gate on 32 cores; the goal is 12 | held on 12 cores, of which 5.0 were used; on 10 and on 8, one tail was just over | met, in one run of 4 minutes |
| 200,000 events per CPU-second at scale 0.1, a region's sources sharing a client | 261,000 (245,000 to 268,000) | met |
| The same with a client for each source | 202,000 (196,000 to 231,000) | met by the median; **one run of three missed** |
| The goal of 650,000 | 261,000 at scale 0.1; 525,000 at scale 1 with a short fill | **missed** |
| 12 bytes of state for each event and copy | 5.9; at most 10.7 on other shapes with full windows | met |
| 16 bytes between regions for each event | 10.2; at most 15.4 on other shapes | met; 21.1 at scale 0.01 |
| No shape costs twice the standard | at most 1.42 times | met |

On separate machines, with 32 cores in all ([commits, plots and commands](full-load.md)):

| gate | measured | |
|---|---|---|
| Steady for 30 minutes: fresh 500, price 2,000, watermark 2,000; memory and disk level | 464, 1,389, 363; level | met |
| Steady: single read 20 | 191; over in 7 of 181 intervals, in each of which a sender had lost a third of its time to its host; 12.2 in the median one | **missed** |
| Steady: ack 100, 300 cells 100 | 166 and 262, in the worst of those 7; at most 74 and 45 elsewhere | **missed** |
| A node killed, or frozen: fresh 2,000, multiplier 3,000 | 611 and 1,920; 896 and 2,010 | met |
| `concert`: pause 1,000, and the steady gate | 213; single reads 16, acks 74, fresh 480 | met |
| `long-cut`: drained in 300 s, and the steady gate | 272 s; single reads 15.3, acks 80, fresh 362 | met; the goal of 60 s **missed** |
| `paused-owner`: epochs, checkpoints, memory, steady again in 30 s | in order; oldest 14.1 s; +13%; 10 s | met, at 43e9c38 |
| A region's restart: serving in 60 s | 29 s | met |

**Why the goal is missed.** Keeping six nodes, their eight logs and the probes going takes 0.45 of a core whatever the load, and at scale 0.1 the goal allows 0.31 in all.
Each million events a second takes about 1.7 cores more, where the goal allows 1.54. No one stage [stands out](#where-the-cpu-goes), and [the journal](../wake-ups.md) has what was tried.

The runs were on 32-core AMD EPYC virtual machines that ran nothing else, with three nodes a region, one disk and an emulated link of 80 ms. **Their hosts had other tenants, and equal runs differ by up to a third**,
so compare only figures of one table. Each had `wrong` = 0, and held every gate unless that is said. Times are in ms. [bench.md](../../docs/reference/bench.md) defines the measures, and
[results/one-machine](results/one-machine) has each run's commit, flags, seed and main figures.

## Against the first release

Each pair of commits took turns on a 32-core EPYC that ran nothing else. No answer was wrong.

    scripts/on-cores 8 /tmp/run --scale 1 --reads 0 --settle 30s --duration 42s

| run | commit | events per CPU-second | cores | memory, GB | state, B | link, B | ack p99 | fresh p99 | price p99 | whole run, s |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `c3c671e` | 510,000 | 3.92 | 48.3 | 5.78 | 10.0 | 42 | 291 | 1,408 | 504 |
| 2 | `f277dcd` | 475,000 | 4.21 | 29.0 | 3.09 | 10.8 | 43 | 282 | 589 | 593 |
| 3 | `c3c671e` | 509,000 | 3.93 | 48.1 | 5.78 | 10.0 | 39 | 278 | 1,312 | 486 |
| 4 | `f277dcd` | 487,000 | 4.11 | 29.0 | 3.09 | 11.1 | 43 | 301 | 509 | 655 |
| 5 | `c3c671e` | 523,000 | 3.82 | 48.5 | 5.72 | 10.0 | 45 | 302 | 1,312 | 480 |

The sixth was not run. All were profiled at 49 samples a second. The newer commit took a quarter to a third longer to fill its windows, and why was not looked into.

    scripts/on-cores 4 /tmp/run --scale 0.3 --fill 70s --settle 4s --duration 28s

| commit | cores, in order | `c3c671e`, in turn with it | the medians | link, B |
|---|---|---|--:|--:|
| `98b3198`, with `--fill 90s --duration 15s` | 2.55, 2.81, 2.29 | 2.28, 2.09, 2.21 | +15% | 10.6 |
| `f277dcd` | 2.61, 2.05, 2.32 | 2.59, 2.33, 2.47 | −6% | 10.6 |

The harsh shape ran on 4 cores of a busy Xeon, straight after the standard, at scale 0.3 with `--reads 0` and 40 ranges, so that each was as busy as at the full load:

| commit | fill | standard, cores | harsh | times |
|---|---|--:|--:|--:|
| `81d1403` | 70 s | 1.59 | 2.21 | 1.39 |
| `15a9929` | 3 minutes | 1.41 | 2.22 | 1.57 |

With full windows at scale 0.4, `c0f3883` took 2.74 cores for it, and 5.57 bytes an event. The standard run beside that was cut short.

## The fewest cores

    make build && scripts/on-cores 12 /tmp/run --scale 1 --settle 30s --duration 4m     # 12 minutes and 50 GB of memory

The standard load, with its reads and full windows. All six nodes share the cores named, and the senders and the link have the others.

| measure | gate | 8 cores | 10 cores | 12 cores |
|---|--:|--:|--:|--:|
| fresh p99 | 500 | 365 | 344 | 285 |
| price p99 | 2,000 | 1,414 | 1,414 | 1,325 |
| oldest watermark | 2,000 | 445 | 419 | 338 |
| ack p99 | 100 | 59 | 105 **missed** | 47 |
| single read p99 | 20 | 21.2 **missed** | 15.4 | 11.2 |
| 300-cell read p99 | 100 | 71 | 48 | 31 |
| wrong, of events recounted | 0 | 0 of 3.18 billion | 0 of 3.16 billion | 0 of 3.11 billion |
| cores used | | 5.30 | 5.28 | 5.00 |
| events per CPU-second | | 378,000 | 379,000 | 400,000 |
| peak memory; disk, GB | | 49; 38 | 49; 38 | 49; 37 |
| commit | | `28084a4` | `35573ca` | `35573ca` |

One run each, in that order. **Four minutes is not the gate's thirty**, and is too short to show memory and disk level: memory still rose by about 0.4 GB a minute.

- **On 8 cores** single reads have no slack: their p99 was 12 to 20 in the usual 10 s. The nodes' bursts of counting overlap.
- **On 10 cores** acks were slow once. Their p99 was at most 51 in every other 10 s, and reads didn't suffer, so the shared disk is the suspect. The nodes logged nothing.
- An earlier trial at `80767a5` went from 12 cores to 8 and back, and had single reads at 12, and then 21.2. Before that, at `c3cb83c`, a run on 12 cores was cut short, and one on 16 had its watermark stay
  28 s behind. That looked like a step of the clock, which nodes then ignored for 10 minutes ([now 5 s](../../docs/reference/edge-cases.md#when-clocks-step)); it has not come back.

**Failures at a tenth of the load,** on a shared machine. With all eight nodes on 3 cores, `concert` held its whole gate in [eleven runs of twelve](../giving-way.md#result); the other had single reads at 22.7.
`paused-owner` [held its memory gate](../overload.md#what-held-the-memory) of 12.8 GiB, with 10.6 on 3 cores and 10.7 on 7.
At `16a0b70`, on 7 cores with 2 minutes in the windows, it was steady again after 10 s in each of three runs, and the oldest checkpoints were 13.8, 15.1 and 12.6 s.

## Against earlier commits

    git worktree add ../old 1fcd894 && (cd ../old && make build) && make build
    for i in 1 2 3; do for dir in ../old .; do $dir/bin/twinsurge bench --scale 0.1 --reads 0 --duration 30s --json; done; done

The baseline is `1fcd894`, and new is `16a0b70`. Each ran its own client and benchmark, alternately and alone, with full windows.

![Events per CPU-second, the baseline and now](results/one-machine/baseline.svg)

| run | events per CPU-s | server cores | sender cores | ack p99 | fresh p99 | peak RSS, GB |
|---|--:|--:|--:|--:|--:|--:|
| baseline 1 | 74,553 | 2.69 | 0.71 | 52 | 253 | 11.2 |
| new 1 | 261,456 | 0.77 | 0.27 | 59 | 245 | 7.3 |
| baseline 2 | 87,604 | 2.29 | 0.62 | 34 | 229 | 9.6 |
| new 2 | 244,776 | 0.82 | 0.32 | 60 | 282 | 7.8 |
| baseline 3 | 93,524 | 2.14 | 0.60 | 34 | 226 | 8.7 |
| new 3 | 268,271 | 0.75 | 0.28 | 59 | 245 | 7.8 |

By the medians that is 3.0 times. The baseline's first run waited most for its host. Earlier trials had 3.2 times at `43e9c38` and 3.0 at `35573ca` ([their runs](results/one-machine/baseline-earlier.json)). The price is in acks: a light sender's write waits up to 50 ms for [the beat](../wake-ups.md#one-beat-for-all-senders), and a heavy one's up to 25.

**A client for each source** (`--clients 100`) makes each batch a request of its own, 4,000 a second, which adds a quarter of a core. Here old is `83d1207` and new `35573ca`, timed in the same way; the medians differ 1.17 times.

| run | events per CPU-s | server cores | sender cores | ack p99 | fresh p99 | peak RSS, GB |
|---|--:|--:|--:|--:|--:|--:|
| old 1 | 158,076 | 1.27 | 0.93 | 64 | 267 | 12.5 |
| new 1 | 230,947 | 0.87 | 0.74 | 62 | 245 | 7.8 |
| old 2 | 174,544 | 1.15 | 0.86 | 75 | 250 | 13.6 |
| new 2 | 196,289 | 1.02 | 0.86 | 63 | 259 | 7.3 |
| old 3 | 172,806 | 1.16 | 0.85 | 69 | 272 | 11.9 |
| new 3 | 202,231 | 0.99 | 0.83 | 62 | 262 | 7.2 |

Scale 0.1 with reads was last timed like this at `0e187e9`: 185,000 (177,000 to 187,000).

## Against Flink

At `c3c671e`, on one 32-core EPYC and without reads, twinsurge was timed beside a Flink 2.3 job that kept the same windows in hand-packed heap state, once for each region. The job had no log, network,
deduplication or standby, and is not in this repository. In events per CPU-second:

| | scale 0.1, three runs | scale 0.25, one run |
|---|--:|--:|
| Flink | 148,000 to 204,000 | 191,000 |
| twinsurge, through the Go client | 214,000 to 230,000 | 545,000 |

At `49e901c7` the two took turns again at scale 0.1, three times each, with full windows and no reads. Flink handled 204,000 to 215,000, and twinsurge 199,000 to 217,000.

## Cost against load

    bin/twinsurge bench --scale $SCALE --reads 0 --duration 30s --json

![Server cores at each scale](results/one-machine/load.svg)

| run | events per CPU-s | server cores | ack p99 | fresh p99 | peak RSS, GB | peak disk, GB |
|---|--:|--:|--:|--:|--:|--:|
| scale 0.01 | 43,901 | 0.46 | 58 | 258 | 2.6 | 1.2 |
| scale 0.03 | 107,984 | 0.56 | 58 | 246 | 4.5 | 3.5 |
| scale 0.1 | 264,251 | 0.76 | 61 | 266 | 7.3 | 3.6 |
| scale 0.3 | 420,470 | 1.43 | 58 | 251 | 18.3 | 12.8 |
| scale 1, short fill | 524,950 | 3.81 | 36 | 250 | 18.3 | 14.2 |

One run each, at `59cfc71`; the three smallest ran beside others, on cores of their own. Scale 1 had only 2 minutes in its windows, so its cost and memory read low.
The peaks of disk come from the fill, whose log is still being deleted. Six replicas write the log's 10 bytes an event, and a checkpoint takes [1.3](../state-layout.md) on each of six disks.

## Other traffic

    bin/twinsurge bench --scale 0.1 --reads 0 --duration 30s --shape $SHAPE --json

![Events per CPU-second for each shape](results/one-machine/shapes.svg)

| run | events per CPU-s | server cores | ack p99 | fresh p99 | state, B/event | WAN, B/event |
|---|--:|--:|--:|--:|--:|--:|
| standard | 264,251 | 0.76 | 61 | 266 | 6.7 | 10.0 |
| hot-spot | 252,397 | 0.79 | 61 | 262 | 6.9 | 10.0 |
| city | 247,288 | 0.81 | 61 | 256 | 9.1 | 10.0 |
| flat | 237,452 | 0.84 | 61 | 246 | 10.7 | 10.0 |
| standard, again | 263,452 | 0.76 | 62 | 272 | 6.7 | 10.0 |
| sparse-ids | 240,612 | 0.83 | 62 | 262 | 6.6 | 15.4 |
| late | 228,412 | 0.88 | 60 | 262 | 6.0 | 11.3 |
| tiny-sources | 186,012 | 1.08 | 68 | 282 | 6.7 | 14.2 |
| standard, short fill | 287,841 | 0.69 | 60 | 248 | 13.1 | 10.0 |
| one-source, short fill | 270,707 | 0.74 | 59 | 246 | 12.2 | 10.7 |
| 2 shards, short fill | 344,314 | 0.58 | 58 | 245 | 12.9 | 10.0 |

One run each, at `59cfc71`, on 8 cores of its own. Each ran at the same time as the standard run above it.

- **`tiny-sources`** costs 1.42 times as much: every 10 events are a span, with its own header and its own record of identity.
- **`one-source`** is compared on `--fill 1m`, because the fill waits for each of that source's acks. With so short a fill, the cells' fixed memory inflates the state's bytes for each event.
- **2 shards** (`--node-flag=--shards=2`) save a sixth, having half the logs to sync. The default stays 4: the gates were tested with that, and a cluster can't change it later.

## Where the CPU goes

    perf record -F 999 -g -p $NODE_PIDS -- sleep 15

Per cent of all six nodes, on 7 cores of a busy machine, in the 15 s or so after a fill. Time in the kernel, 34% and 27%, counts under what called it.

| part | scale 0.1, no reads, `dd158ff` | scale 0.6, reads, short fill, `80767a5` |
|---|--:|--:|
| Counting the windows | 12.7 | 26.5 |
| Writing, syncing and trimming the log | 18.3 | 7.4 |
| Raft, deduplication and shipping | 13.9 | 5.8 |
| Messages between nodes | 10.3 | 5.0 |
| The gateway: writes, reads and probes | 6.4 | 17.9 |
| The feed: unpacking, and sorting by range | 7.5 | 6.8 |
| Checkpoints | 4.8 | 9.5 |
| Go's scheduler and monitor | 13.8 | 11.7 |
| Prices and leases | 3.5 | 2.7 |
| Collecting and returning memory | 3.1 | 3.1 |
| etcd, the coordinator and the rest | 5.8 | 3.6 |

At scale 1 with full windows (`80767a5`), counting and stepping the windows was about 36%, and checkpoints 8%. Counting waits on memory, not on instructions.

The plots are drawn by `scripts/plot-runs journal/runs/results/one-machine/NAME.json MEASURE [GATE]`.

## What the first fixes after 03d6772 cost

`bench --scale 0.2`, three runs of each commit in turn, on a machine that ran nothing else.

| | events for each second of CPU: median, and range | acks, 99th percentile |
|---|---|---|
| 03d6772 | 211,000 (200,000 to 217,000) | 60 ms |
| cc033eb | 202,000 (179,000 to 240,000) | 62 ms |

The difference is within the spread.
