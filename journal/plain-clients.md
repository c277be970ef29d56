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
