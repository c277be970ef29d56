# The figures of earlier releases

[docs/performance.md](../../docs/performance.md) has only figures of version 4. These are the ones that it gave for v1 (c3c671e), v2 (03d6772) and v3 (49e901c7), as they stood there.
Version 2 didn't confirm each read of a multiplier with the log. [The summary](summary.md) has its profiles.

## Light loads

In [three such runs in turn](full-load.md#steady-with-reads) with the reads, ea4957cd (v4) handled 1.7 times as many events per CPU-second as 49e901c7 (v3).

**Allow up to twice the CPU that the figures of v1 and v2 show for light loads with reads.** At a fifth of the full load, on 32 idle cores, 449c22bd (v3) handled 118,000 events per CPU-second, and 03d6772 (v2) 238,000. Those are medians of three runs in turn; v4 was not among them.

    bin/twinsurge bench --scale 0.2 --fill 1m --duration 45s

| other loads | commit | measured | target | flags of `bench` |
|---|---|---|---|---|
| 20,000, 200,000 and 600,000 events a second | 59cfc71 (v1) | 0.46, 0.76 and 1.43 cores | | `--scale 0.1 --reads 0 --duration 30s` |
| 200,000, with a client for each of 200 sources | 35573ca (v1) | 202,000 events per CPU-second | | The same, and `--clients 100` |
| 200,000, with a new source for every ten events | 59cfc71 (v1) | 1.4 times the CPU | | The same, and `--shape tiny-sources` |
| 600,000 that are flat, with sparse ids, restless drivers and small sources | 15a9929 (v2) | 1.6 times the CPU | 1.3: **missed** | `--scale 0.3 --reads 0 --fill 3m --shape harsh` |
| 800,000 of those, with full windows | c0f3883 (v2) | 5.6 bytes of state an event | | `--scale 0.4 --shape harsh` |
| 600,000 with [the city policy](../../docs/guides/city.md), two products and free drivers | 7e10ab8 (v2) | 1.8 times the CPU, and 1.4 times the memory | 1.5: **missed** | `--scale 0.3 --fill 1m --duration 50s --policy deploy/policies/city.json --products pool,xl --ping-life 30s` |

## The full load

This is 30 minutes with the reads at 1829226 (v2), with all six nodes on 8 cores of a virtual machine whose other cores were running tests. The nodes had `--history 5m`, and used 4.5 cores, at most 27.5 GiB, and under 63 GB of disk. The target of 6 cores with 4 GiB each, and 50 GB, is **missed**.
With the default `--history`, 09400a9 (v2) met every target below for 26 minutes, and then **filled its disk** of 83 GB.

| p99 | target | the median 10 s | the worst | missed in, of 180 |
|---|--:|--:|--:|--:|
| From an event to a read in the other region | 500 ms | 262 ms | 15.9 s | **6** |
| From a burst to its price in the other region | 2 s | 0.51 s | 7.8 s | **3** |
| Ack | 100 ms | 40 ms | 7.8 s | **23** |
| A read of one cell | 20 ms | 10 ms | 102 ms | **2** |
| A read of 300 cells | 100 ms | 30 ms | 60 ms | 0 |

The slow acks came in spells, with the CPU far from full. The shared disk is suspected, and that is not proved.
At 0.3 of the load, **3 cores were not enough** (644b3db, v2): once the machine's other cores were busy, the nodes were overloaded for 20 minutes, and refused 91 million events.

    scripts/on-cores 8 /tmp/run --scale 1 --settle 30s --duration 30m     # 40 minutes, 30 GB of memory and 100 GB of disk

## Faults

These are at 0.3 of the full load, with the nodes on 4 cores of one virtual machine, and 3 minutes in the windows.

| fault | commit | measured | target |
|---|---|---|---|
| A node frozen | 70597a8 (v2) | Its prices were back in 2.1 s; events showed within 0.54 s | 3 s; 2 s |
| A frozen owner, a slow disk and a load that can't be taken, at 0.1 on 3 cores | recorded in ede9ded3 (v2) | In four runs it was steady again in 5 to 10 s, and a range's checkpoints were at most 12.4 s apart | 30 s; 15 s |

    scripts/on-cores 4 /tmp/run --scale 0.3 --fill 3m --scenario freeze-node     # or paused-owner

## Catching up

| | commit | measured | target |
|---|---|---|---|
| A cut of 30 s on 20 one-core machines, at 1 million events a second and half of the reads | fed893f (v2) | Drained in 25 s, with acks of 138 ms | 60 s; 1 s |
| A cut of 10 minutes at the full load, on 12 cores of one machine | f277dcd (v2) | Drained in 308 s, with acks of 152 ms and single reads of 22: all **missed**. **One region refused all events for 125 s**: it had 66 GB of disk, and [needs 80](../../docs/guides/sizing.md) | 60 s; 100 ms; 20 ms |
| The same on six machines, with two cores for each node | a30ff15 (v2) | About 19 minutes, going by the first 210 s: **missed** | 60 s |
| Adding a node at the full load on four-core machines, while one cell takes 50,000 events a second; removing one | recorded in f70b91b0 (v2) | 45 to 58 s; 47 s. No pause over 0.4 s | 60 s each; 1 s |
| A node returns from a power cut, on two-core machines at half the load | recorded in f70b91b0 (v2) | Fresh in 0.44 s, and nothing partial | 2 s |

[Catching up](catch-up.md) has the commands.

## Ways in

`--via grpc-unary` fell behind the full load on 12 cores at 4df1249 (v2).

| one process, as recorded in d064cf16 (v2) | events a second | single reads a second |
|---|--:|--:|
| Python on one core, JSON | 354,000 | 1,700 to 2,500; about 4,900 on 16 threads |
| Python on one core, streams | 358,000 | 1,900; about 4,700 on 16 threads |

    python3 clients/python/rates.py URL...

## Large clusters

The earlier releases ran under a load that rose in steps of 20 s, with few reads. [The journal](scaling.md) has the commands of `scripts/fleet`.

| machines | commit | events a second held | oldest watermark | fresh p99 | runs |
|---|---|---|---|---|---|
| 20 | 0e13c38 (v1) | 3.5 to 4.5 million | 0.6 to 1.2 s | 0.5 to 1.8 s | six |
| 100 | 0e13c38 (v1) | 16 to 17 million | 1.1 to 1.3 s | 0.8 to 0.9 s | two |
| 360 | d1e8286 with the change of 1dddd4a (v2) | 40 million | 1.9 s | 0.8 s | one, with 40 shards; nothing higher was tried |

40 million is near the limit, and some multipliers were partial there. The slowest machine sets that limit, since the mean one was about a third busy. A cell of distinct people is bound by one core.

| 360 machines at 2 million events a second, with 32 shards, at d1e8286 (v2) | measured | target |
|---|---|---|
| Fresh p99; ack p99 | 0.63 s; 75 ms | |
| CPU in calm | 21 cores, mostly for the logs | 16.5: **missed** |
| Partial answers in calm | No windows, and one multiplier in 800 | None: **missed** |
| A rack of 20 loses power | No window was partial, and no multiplier missing for over 2.3 s | None, and 3 s |
| A region loses power, with a witness | Its twin priced every cell within 5 s. It was level 22 s after its restart | 10 s |

## The sizing of disks, from version 2

| for each region | rule | at the full load |
|---|---|---|
| Disk, connected | 9 bytes × the events of 16 minutes and of `--history`, which is 15 more by default. While 1 GiB is free, each log replica also keeps up to 128 MiB of old segments to overwrite | 31 GiB |
| Disk, for a cut | 3 copies × 11 bytes × both regions' events for as long as it **and its drain** last, and a quarter more if one client sends them all | 3.7 GiB a minute, or 4.6 |

**A ten-minute cut at the full load needs 30 GB free on each of three nodes**, if it drains in five minutes. A log that has room is not trimmed until its drain is over, so that is 15 minutes of events, or 20 GB.
Checkpoints take 5 GB, and 5.5 must stay free for a lone client not to reach [its share](../../docs/guides/sizing.md#budgets). Three nodes on one disk need 80 GB. A slower drain needs 1.6 GB a node for each minute more.

## Flink

At 500,000 events a second, in a single run of version 1, Flink handled 191,000 events per CPU-second and twinsurge 545,000.
