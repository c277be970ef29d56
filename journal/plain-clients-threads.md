# Plain clients: threads, beats and fixed headers

**What this entry calls kept is not in the product.** It is [a patch](patches/prefetch-and-fixed-headers.patch), since version 5 takes fixes only.

The full load takes 9.1 to 9.5 cores over HTTP or gRPC, against a target of 7. **That is still missed.** One change of about 1% was kept.
The largest lever that was found is the number of threads. Nothing here ran at the full load.

Six nodes had four CPUs and the benchmark two, on a virtual machine with a load of 75 to 140. The data was in memory, and the windows were not filled.

## The profile

`--scale 0.25 --reads 1.5 --sources 50` keeps the full load's 500 events to a write. These are shares of 3.2 and 3.0 cores, over 9 s.
By mistake the nodes had `GOGC=400`, so the collector's part is too small.

| | HTTP | gRPC |
|---|--:|--:|
| Sending on sockets | 12% | 12% |
| of which answers to clients | 4% | 7% |
| The scheduler | 11% | 13% |
| Forwarded reads: both ends and their sends, without the look-ups | 11% | about 9% |
| The mesh's reads and writes | 8% | 8% |
| Allocation | 7% | 7% |
| Decoding events as JSON, at 110 ns each | 1.7% | |

The rows overlap. The wrong guess was that decoding, copying and cache misses in loops would be large. No loop of the gateway has 2%, so there was nothing to prefetch.
Over HTTP the nodes spend more on sending to each other than to their clients.

## The roofline

The full load is 29,000 requests a second. Their socket calls take 17 µs each, or 0.5 of a core.
With its wake-ups, [a bare `net/http` server](rush-and-plain-reads.md#the-nodes) takes about 45 µs, or 1.3 cores. JSON in and out comes to 0.3.
On top of the Go client's 4.2, the floor is thus 5.0 to 5.8 cores before any forwarding. The target is within the hardware's reach, but no single cost holds the other two cores.

## Changes, switched within one run

Two equal runs took 3.15 and 2.46 cores, so whole runs can't show a few percent. A trial build therefore chose its variant by the time of day, anew every 200 ms, and the nodes' CPU clocks were read at each switch.
That gives 60 turns each in 48 s. A queue spills into the next turn, so the latencies compare poorly. The load was `--scale 0.15 --reads 2.5 --sources 30`, and every recount was right.

| variant | HTTP: cores | median read, ms | gRPC: cores | median read, ms | kept? |
|---|--:|--:|--:|--:|---|
| Before | 2.75 | 3.7 | 3.04 | 9.6 | |
| A REST answer's fixed header is formatted once, and a path's cell is set without reflection | 2.72 | 3.2 | | | Yes |
| Forwarded reads stay on the beat for ten gaps after any shared call | 2.66 | 4.9 | 2.97 | 8.4 | No |
| and quorum rounds begin only 1.5 ms after each beat ([both](plain-beats-trial.patch)) | 2.53 | 5.3 | 2.90 | 10.9 | No |
| Answers to gRPC's pings are held back, without TLS | | | 2.97 | 5.7 | No |

- The header alone fell from 650 to 840 ns to 140 to 170 (`BenchmarkWholeAnswer`, three times in turn). The cell had 0.8% of the profile, and was not timed apart.
  Together they gave 1% in an earlier run too (3.06 to 3.02), which is near the limit of this method.
- The beats save 0.15 to 0.2 of a core, as had been estimated. That saving doesn't grow with the rate. A reader that awaits each answer would get only 200 a second.

## Threads

A node that uses over half a core gets a thread for every core in sight, and three more. So at the full load, six nodes run 78 threads on 10 cores.
Cores with `GOMAXPROCS` set, at the same load:

| | 13 threads | 4 | 2 | 1 |
|---|---|---|---|---|
| HTTP, switched every 200 ms | 3.27 | 2.95 | 2.55 | |
| HTTP, every 3 s | 3.10 | 2.83 | 2.38 | |
| gRPC, every 200 ms | 3.21 | | 2.65 | 2.24 |
| HTTP, whole runs of 9 s in turn | 2.91, 2.71, 2.57 | 2.76, 2.96, 2.72 | 2.59, 2.62, 2.26 | |
| Their single reads' p99, ms | 98, 816, 339 | 422, 707, 71 | 384, 1,069, 14 | |
| gRPC, likewise | 2.93, 2.54, 3.38 | 2.70, 3.38, 3.28 | 2.59, 2.63, 2.65 | |
| Their single reads' p99, ms | 55, 227, 98 | 178, 108, 60 | 117, 145, 106 | |

Two threads cost 17 to 23% less than 13 when switched, and about 10% less in whole runs. Four cost 9 to 10% less when switched, and no less in whole runs.
Switching flatters the smaller numbers, since they leave work for the next turn. The tails are mostly the host's, but two threads had the longer one in five pairs of six.

**The governor was left alone.** A step that follows the load more closely would change every load, and both [a drain's tails](backlog.md#the-drains-two-ends) and the signal of overload rest on the spare threads.
The next thing to run is the full load on a quiet machine, with `GOMAXPROCS=3` for the nodes only.

## The benchmark's own collapse

Two runs of two over HTTP, at scales 0.25 and 0.2 with 200 sources, never settled. Each plain client opens another connection whenever all are busy, and keeps up to 200.
In the run that was examined, the benchmark held all 20,000 descriptors that it may and filled its CPUs, which other work shared, while the one node that was looked at used 0.12 of a core.
Every HTTP figure above is from a benchmark limited to six connections a client. The limit was not committed, since it changes the workload.
Whether the failed runs at the full load met the same fate is not known: count the benchmark's descriptors in the next.
