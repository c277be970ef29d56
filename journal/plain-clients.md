# Plain clients: the beat at the gateway, and JSON without reflection

A write of 10 events over HTTP cost 460 µs more than through the Go client, and a multiplier of a map 25 µs. A bare Go server takes 87 µs for the first.

## Writes

Plain writes come at any moment, so each log committed as often as it may, 50 times a second, and each leader was woken by every gateway in turn.
`gateway/forward/beat.go` holds them until the Go clients' beat. It replaces the queue that let forwarded writes leave every 20 ms, at no particular moment.

| a node has | a write waits | why |
|---|---|---|
| No other write | Not at all | There is nothing to share |
| Under 16 at once | For the next half beat | About what a forwarded write waited before. A sender that awaits each ack gets 40 a second, where it got 50 |
| 16, within the last 100 ms | For the next beat, or half beat once 3,000 events are held for one node | The saving. **It costs such a sender: 20 acks a second for each thread** |

The Go client's own requests have waited already, and are held only for 1 ms, if they must be forwarded.
At first only its `express` calls were known for such, so behind a proxy that refuses upgrades it waited for two beats. Now it says so in a header, which anyone may set.

The first version sent up to three overlapping writes at once, each in a call of its own, and held four or more for a whole beat.
That made more calls than before for a few senders, and slowed four threads that await their acks by 2.5 times.

## How it was measured

Six nodes on two cores of a busy 32-core virtual machine, and an open loop of 99 plain clients on a third, asking the east. The cores are those of all nodes, over 3 to 6 s.
An idle cluster took 0.20 to 0.29. Equal runs differ by up to a quarter, and the host's disk stalled for seconds at times: two runs were lost to that, and two to a lack of CPU.
No cell surged. The cells of a map were scattered, and most had no events.

## Each change by itself

| change | load | before | after |
|---|---|---|---|
| The beat, on the real disk | 2,000 writes of 10 events a second | 1.13 cores; ack p99 57 ms | 0.78; 104 ms. Later runs: 0.90, 0.78, 0.74; 71, 66, 66 ms |
| A half beat always, against the whole, in turn | The same | 0.90, 0.78; 71, 66 ms | 0.93, 1.02; 41, 44 ms. **Not taken** |
| Lists of multipliers in JSON, both ways | 100 maps of 300 a second | 28 µs a multiplier | 13 |
| [Quorum reads](quorum-reads.md), and twice the rate | 200 maps a second | 13 | 10 |
| Quotes between nodes as numbers, not messages | `BenchmarkRequests/Map300JSONForwarded`, in turn | 969, 1,120, 1,118 µs | 618, 676, 724 |
| The same | 500 maps a second | 7.3 µs a multiplier | 6.1 |
| Forwarded reads leave on the 5 ms beat, not 4 ms after the last | 4,000, 3,000 and 3,000 multipliers a second, in turn | 1.58 (saturated), 0.92, 1.22 cores | 1.35, 0.94, 0.88 |
| A node's own multipliers wait for that beat too | The same | 1.35, 0.94, 0.88 | 1.33, 0.80, 0.93. **Not taken**: within the noise, and a third of reads would wait 2.5 ms more |

The beat of reads costs a Go client that can't reach the right node, as behind a load balancer: its call comes just after one beat, and is forwarded on the next.

## All together

Before any of this and quorum reads, and after, in turn, three times each. The data was in memory, so that an fsync cost nothing, and the beat saved less than it does on a disk.

| | before | after | target |
|---|---|---|---|
| µs for a write, beyond the Go client's | 343, 282, 209 | 102, 132, 157 | 115 |
| Its ack's p99, ms | 43, 43, 42 | 58, 59, 60 | under 100 |
| µs for a multiplier, at 3,000 a second | 299, 349, 319 | 222, 212, 200 | |
| A bare `net/http` server at one node's share of that | | 182, 150, 125 | |
| The ratio | 2.1 | 1.2, 1.4, 1.6 | 1.5 |
| µs for each multiplier of a map, at 300 maps a second | 17, 16, 17 (saturated) | 12, 7.1, 8.1 | 6: **missed** |

The bare server had two cores and Go's spare threads, as the nodes did. At 4,000 a second it took 95 µs, so the ratio will be worse at higher rates.

**What is left is spread thin.** Of a write's 113 µs on its connection's goroutine, 70 are `net/http` and the socket. A map's multiplier takes 1.8 µs at the publisher, which locks the range and reads
the clocks for each cell, and 0.6 as JSON. The rest is garbage and the wake-ups of three nodes and their voters, which are paid for each map. Keeping neighbouring cells in one range would save both.

**A map's p99 was 300 to 410 ms in every run, against a median of 5 to 12.** A map of scattered cells needs nearly every range, and so waits out every change of a lease: 100 to 250 ms, until the new holder has read up to its grant.
In one run of 17 s, with no fault and no events, 41 leases went to one node in one second, and 18 more moved in the next eight. [The causes](reads-at-rest.md) were the cluster's start and the planner's weights for reads.

## `express` against the public streams

[A trial](plain-clients-streams.patch), made before the gateway was parted, has the Go client use one `SendStream` and one `ReadStream` to each node, through grpc-go. Nodes still forward reads by `express`.
The nodes had three cores, which other work shared, and their data was in memory. The figures are their cores, in turn, and include about 0.2 of idling.

| from one Go client | `express` | streams |
|---|---|---|
| 6,000 multipliers a second | 0.36, 0.42, 0.39 | 0.42, 0.40, 0.47 |
| 6,000 cells' windows a second | 0.26, 0.28, 0.30 | 0.35, 0.34, 0.28 |
| `bench --scale 0.05`, once, with all on three cores | 0.99, for 5,700 cells a second | 0.86, for 4,700 |
| `bench --scale 0.1` | Lost: both were starved of CPU, and reads took seconds | |

**It stays, narrowly.** On average the streams cost 0.04 cores more, which is 7 µs a read, or a third more above idling. But they won three pairs of seven, so this alone doesn't settle it.
[Earlier runs](one-way-in.md#which-tricks-still-show) had them 16 to 28% dearer at scale 0.3, and equal at scale 1. [Shedding](shedding.md) now also rests on a call's deadline and on a bound of connections, and a message of a stream has neither.
Measure again at scale 1 on cores of its own before deleting its 600 lines.

## Transport and forwarding

`gateway` was one package, in which the type `Gateway` had 123 methods. It is now three, with no change in behaviour.

| package | lines | knows |
|---|--:|---|
| `gateway` | 3,600 | What each call does. `Gateway` has 101 methods |
| `gateway/transport` | 2,200 | Connections, tokens, codecs and admission; no other node |
| `gateway/forward` | 1,000 | Peers, routing, shared calls and their encoding; no client's connection |

A request's limits, which both need, went to `gateway/schema`. The searches stay with the calls, since each settles its answers in its own way.
