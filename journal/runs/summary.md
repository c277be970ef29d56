# The figures at 03d6772, with their profiles and comparisons

This sums up the runs of the pages beside it, against the first release and against the targets. "Now" is the last commit before 03d6772 at which each was run.
[docs/performance.md](../../docs/performance.md) has the latest figure of each kind, with its commit, and defines the full load.

## CPU and memory

This is the full load without its reads, for 42 s with full windows and all six nodes on 8 cores. The two programs took turns three times each, the last on another machine of the same kind.

| | target | now, in each run | the first release, best to worst |
|---|--:|--:|--:|
| State, in bytes for each event and copy | 3.5 | 3.09, 3.09, 3.09 | 5.72 to 5.78 |
| Memory, both regions | 32 GiB | 27.0, 27.0, 26.9 | 44.8 to 45.2 |
| Cores used | 8 | 4.1, 4.2, 3.9 | 3.8 to 4.1 |
| Events per CPU-second | 750,000 | 487,000, 475,000, 508,000: **missed** | 523,000 to 489,000 |
| Bytes an event on the link | 14 | 11.1, 10.8 | 10.0 |
| From a burst to its price in the other region, p99 | 2 s | 0.51, 0.59 | 1.3 to 1.4 |

    scripts/on-cores 8 /tmp/run --scale 1 --reads 0 --settle 30s --duration 42s     # 11 minutes

So an event costs 40% less memory than it did, and about 5% **more** CPU, which now also pays for prices in the log and their history.
At 0.3 of the full load with its reads, and 70 s in the windows, three runs took 2.05, 2.32 and 2.61 cores, and the first release 2.33, 2.47 and 2.59. The target was at most 15% more.

Traffic that is flat, has sparse ids, restless drivers and small sources all at once (`--shape harsh`) takes 5.6 bytes of state an event, and 17 on the link. At 600,000 events a second, with 3 minutes in the windows,
it took 1.6 times the CPU of the standard load, which **misses** the target of 1.3. It has not been run at the full load.

### Where it goes

| memory | GiB | | CPU | share |
|---|--:|---|---|--:|
| Who was seen where, for the distinct counts | 7.7 | | Counting, in four copies | 37% |
| What each second must take off the windows | 5.4 | | The logs, with their writes | 13% |
| The cells' sums and totals | 3.6 | | Checkpoints of the windows, in four copies | 12% |
| Events since the last checkpoint, and the rest of the state | 2.2 | | Sorting events by range | 7% |
| The latest prices | 0.9 | | Prices | 7% |
| etcd | 0.3 | | Messages between nodes | 6% |
| Buffers, identities, the collector's room and spare pages | 6.1 | | Storing prices, and their history | 4% |
| | | | Taking requests | 4% |
| | | | The scheduler, the collector and the rest | 10% |

The CPU is that of the first two runs above. The memory was divided up in an earlier run, which took 26.2 GiB. Standbys are about 30% of the CPU, so even if they cost nothing the target would be missed.
[The journal](../cost-of-an-event.md) has what was tried, and what might come next.

## The full load

These are two runs of 30 minutes with the reads, and all six nodes on 8 cores of a virtual machine whose other cores were running tests. They used 4.5 cores and at most 27.5 GiB.
The first had the default settings, and **after 26 minutes it filled its disk** of 83 GB. The second kept only 5 minutes of past windows (`--history 5m`). Its memory levelled off, and so did its disk, under 63 GB.

| p99 | target | first run: the worst 10 s, while it had disk | second run: the median 10 s | the worst | missed in, of 180 |
|---|--:|--:|--:|--:|--:|
| From an event to a read in the other region | 500 ms | 307 ms | 262 ms | 15.9 s | **6** |
| From a burst to its price in the other region | 2 s | 0.61 s | 0.51 s | 7.8 s | **3** |
| Ack | 100 ms | 46 ms | 40 ms | 7.8 s | **23** |
| A read of one cell | 20 ms | 11 ms | 10 ms | 102 ms | **2** |
| A read of 300 cells | 100 ms | 39 ms | 30 ms | 60 ms | 0 |

![The first run](results/full-load/steady-8-cores.svg)

So **the targets have held for 26 minutes, but never for 30**. With its disk full, the first run refused 45 million events. The second's slow acks came in spells, with the CPU far from full; the shared disk is suspected, and that is not proved.
At 0.3 of the load, **3 cores were not enough**: single reads took about 21 ms, and once the machine's other cores were all busy, it was overloaded for 20 minutes and refused 91 million events.

    make build && scripts/on-cores 8 /tmp/run --scale 1 --settle 30s --duration 30m     # 40 minutes, 30 GB of memory and 100 GB of disk

## Faults

These are at 0.3 of the full load, with the nodes on 4 cores of one virtual machine, and 3 minutes in the windows.

| fault | measured | target |
|---|---|---|
| A node killed, or frozen | its prices were back in 2.1 s; events showed within 0.54 s | 3 s; 2 s |
| A concert, while two nodes are added and one removed | in three runs, pauses of 0.3 to 0.5 s; acks of 93, 97 and 120 ms, **missed** once; single reads of 36 to 78 ms, **missed** | 1 s, 100 ms, 20 ms |
| A region is dead for 10 s, with 6 minutes in the windows | in three runs it served every cell 19 to 20 s after its start, and acks meanwhile took 0.19, 0.24 and 0.86 s; nothing was shed | 20 s |
| A frozen owner, a slow disk and a load that can't be taken, at 0.1 on 3 cores | in four runs epochs stayed in order, it was steady again in 5 to 10 s, and a range's checkpoints were at most 12.4 s apart | 30 s; 15 s |

    scripts/on-cores 4 /tmp/run --scale 0.3 --fill 3m --scenario kill-node     # or freeze-node, concert, kill-region, paused-owner

## Catching up

A backlog, a move and a returning node take the cores that live traffic leaves. So they are as fast as the busiest machine has room, and **a long cut drains slowly on a cluster that has little**.

| | target | measured |
|---|---|---|
| A cut of 30 s on 20 one-core machines, at half their capacity | drained in 60 s, acks under 1 s, nothing shed | 25 to 54 s in four runs; acks 222 ms in the drain; nothing shed |
| A cut of 10 minutes at the full load, on 12 cores | drained in 60 s; ack 100 ms, single read 20 ms | 308 s on one machine, **missed**. In the cut, acks 54 ms and reads 25 ms, but for acks of 302 ms in one 10 s; in the drain, 152 and 22 ms, **missed**. Then **one region refused all events for 125 s**: it had 66 GB of disk, and [needs 80](../../docs/guides/sizing.md). Reads took 113 ms as its senders caught up |
| The same on six separate machines | drained in 60 s | about 19 minutes, going by the first 210 s, **missed** |
| A cut of 10 minutes at 0.3 of it, on 4 cores of a busy machine | drained in 60 s; ack 100 ms, single read 20 ms | 275 s, **missed**, and nothing shed. In the drain, acks 98 ms and reads 45; in the worst 10 s of the cut, 403 and 483, **missed** |
| A cut of 2 minutes at 0.3 of it, on 4 cores | ack 100 ms, single read 20 ms | in four runs, acks of 65 to 82 ms, and single reads of 13, 18, 20.2 and 21 ms: **narrowly missed** in two. One drained in 60 s, and three had not after 80 |
| Adding a node at the full load, while one cell takes 50,000 events a second; removing one | 60 s each, no pause over 1 s | 45 to 58 s; 47 s. No pause over 0.4 s |
| A node returns from a power cut, on two-core machines at half the load | fresh in 2 s, nothing partial | 0.44 s; nothing partial |
| A restarted region serves every cell, at the full load on 16 cores | 20 s | 27 s, **missed** |
| The same at half the load, on three two-core machines | 20 s | 56 s, **missed**; two of the three nodes took 20 and 25 s |

![A cut of two minutes and its drain](results/catch-up/drain.svg)

    DRAIN_SECONDS=420 FILL_SECONDS=60 scripts/drain 3 12 600 /tmp/run --scale 1 --fill 1m
    DRAIN_SECONDS=110 scripts/drain 3 4 120 /tmp/run --scale 0.3 --fill 1m
    bin/twinsurge bench --scale 1 --scenario concert     # or kill-region

All but the second, fourth and fifth rows ran on separate machines, with 10 to 14 minutes in the windows for the last four. An event of a backlog costs as much as a live one, a microsecond or more in all, and a restart costs 60 ns for each event in the windows.
A drain's CPU goes where live traffic's does: 30% to counting, 17% to checkpoints, 11% to requests, and only 5% to work that is peculiar to a backlog. Three quarters of a restart's go to loading the windows, in
[several even parts](catch-up.md#where-a-drains-and-a-restarts-cpu-goes). So both misses call for cheaper events or more cores.
[The journal](catch-up.md) has every run, and [why shipping merged pieces was no faster](../backlog.md#replay-pieces-or-the-receivers-own-cells-first).

## Cost

Keeping six nodes and their logs going takes 0.45 of a core at any load, and each million events a second about 1.7 cores more, for both regions together. These runs had no reads:

| events a second | cores | events per CPU-second | memory |
|--:|--:|--:|--:|
| 20,000 | 0.46 | 44,000 | 2.6 GB |
| 200,000 | 0.76 | 264,000 | 7.3 GB |
| 600,000 | 1.43 | 420,000 | 18 GB |
| 2,000,000, with 2 minutes in the windows | 3.81 | 525,000 | 18 GB |

![Server cores at each scale](results/one-machine/load.svg)

    bin/twinsurge bench --scale 0.1 --reads 0 --duration 30s

An event takes 10 bytes on the link between the regions.

**Richer prices cost more.** With [the city policy](../../docs/guides/city.md), two products and free drivers, 0.3 of the full load took 1.4 times the memory of the default, and 1.8 times the CPU, which **misses** the target of 1.5.
On 4 cores it held the steady gate in one run of three; in the others single reads had a p99 of 21 and 25 ms. The windows held two minutes, and the CPU varied from 1.4 to 2.0 times.
In [a profile](../smoothing.md#what-it-costs), free drivers were over half of the extra CPU, smoothing about a quarter, and the formula a seventh.

**Requests cost more than events.** The figures above are for senders that share one Go client in each region. With a client for each of 200 sources, the second row falls to 202,000.
[Plain gRPC and HTTP clients](#ways-in) cost more again. Of the shapes that change one thing, the dearest, a new source for every ten events, costs 1.4 times as much as the standard one.

![Events per CPU-second for each shape of traffic](results/one-machine/shapes.svg)

    bin/twinsurge bench --scale 0.1 --reads 0 --duration 30s --shape tiny-sources

## Ways in

This is the full load with its reads, for 15 s on nearly empty windows, with the servers on 12 cores of one machine (16 for HTTP). Plain clients have 400 connections to any node.
The first three rows are the better of two runs. In the other the host was busy, and gRPC fell behind altogether. Full windows would add the same to every row, and so lower the ratios.

| `--via` | cores | against the Go client | target | ack p99, ms | single read p99, ms | 300 cells p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| `go` | 5.5 | | | 37 | 7 | 13 |
| `grpc`, on streams | 11.3 | 2.1, **missed** | 1.5 | 86 | 44, **missed** | 78 |
| `http` | 11.6 | 2.1, **missed** | 2 | 47 | 21, **missed** | 24 |
| `grpc-unary` | over 12 | | | fell behind | | |

    scripts/on-cores 12 /tmp/run --scale 1 --fill 5s --settle 3s --duration 15s --via grpc

At 600,000 events a second, HTTP on 5 cores also took 2.1 times as much, with single reads at 39 ms, and gRPC did not keep up on 4. So give plain clients **three times the cores** that the Go client uses.
They send 29,000 messages a second, and each costs about 200 µs more than it does by the Go client. Over half of that is Go's HTTP server, the sockets and waking threads, an eighth is forwarding, and under a tenth is parsing.

| one process | events a second | single reads a second |
|---|--:|--:|
| Python on one core, JSON | 354,000 | 1,700 to 2,500; about 4,900 on 16 threads |
| Python on one core, streams | 358,000 | 1,900; about 4,700 on 16 threads |
| `kafka source`, from JSON records in four partitions | 123,000 to 148,000, on 0.6 of a core | |

    python3 clients/python/rates.py URL...
    TWINSURGE_RATES=1 go test ./test -run KafkaSourceRate -v

The Kafka source sends through the Go client. Its batches are large, so [a stream made no clear difference](../one-way-in.md#the-kafka-source-on-a-stream) to its rate or its cost.

**An idle cluster** of six nodes takes 0.22 of a core, or 0.18 if all share one. That **misses** the target of 0.15. Its multipliers' watermarks are under 0.5 s old. [The journal](../one-way-in.md) has the runs and the profiles.

## Large clusters

These are one-core machines on shared hosts, under a load that rose in steps of 20 s from empty windows, with few reads. No answer was wrong.

| machines | events a second held | oldest watermark | fresh p99 | runs |
|---|---|---|---|---|
| 20 | 3.5 to 4.5 million | 0.6 to 1.2 s | 0.5 to 1.8 s | six, of the first release |
| 100 | 16 to 17 million | 1.1 to 1.3 s | 0.8 to 0.9 s | two, of the first release |
| 360 | 40 million | 1.9 s | 0.8 s | one, with 40 shards; nothing higher was tried |

40 million is near the limit, and some multipliers were partial there. What sets it is the slowest machine, since the mean one was about a third busy. Before a change to how a large region judges lag, two runs with other numbers of shards held only 20 million.
The hottest cell had 3 million a second, but most were repeated pings, which reach its nodes as counts. A cell of distinct people is bound by one core.

At 2 million a second, with 32 shards, those 360 machines had a fresh p99 of 0.63 s and an ack p99 of 75 ms.

| | measured | target |
|---|---|---|
| CPU in calm | 21 cores. Most goes to the logs, which commit 20 times a second however few their events | 16.5: **missed** |
| Partial answers in calm | No windows, and one multiplier in 800 | None: **missed** |
| A rack of 20 loses power | No window was partial, and no multiplier missing for over 2.3 s | None, and 3 s |
| A region loses power, with a witness | Its twin priced every cell within 5 s. It was level 22 s after its restart, and for the last 4 s priced its zones from windows that were still partial | 10 s |

1,000 machines have only been simulated. See [sizing](../../docs/guides/sizing.md) to plan a cluster, and [the journal](scaling.md) for every run.
