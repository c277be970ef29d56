# Shedding the work that causes the lag

**The problem.** On 96 machines the standard reads cut intake from 2M events a second to 36,000. A few nodes filled with reads, their ranges lagged, the worst range stopped every log,
and nothing refused a read for any of it. The node's window of requests in progress closed only at a delay of 40 ms, and counted a read of 300 cells like a write.

## The design

- **One signal:** how long a goroutine waits to run. Every hop of an ack waits that long, and it sees a quota, a neighbour and the collector alike. A range's lag only makes its target stricter.
- **Rates, not a window.** A pacer admits reads at a rate of estimated cost, which the signal steers. The same type paces writes, at twice the delay.
- **The Go client throttles itself** to 1.5 times what a node takes, and sends batches with deadlines newest first.
- **The log's throttle** goes by the lag of a quarter of the ranges for its ordinary rate, remembers the highest rate held, and divides one rate with the twin.

Gone: the window and its count of arrivals, the ban on deep debtors, the twin's handicap and fixed ration, and the throttle's special case for a short backlog.

All runs below were on a virtual machine of 32 cores that other jobs kept full, with the nodes held to two or three of them and their data in memory. They are single runs.

## Reads, step by step

`bench --scenario overload --excess-of reads` by the Go client, six nodes on two cores. Each row adds to the one above.

| change | events acknowledged in time | ack p99, by 5 s |
|---|--:|--:|
| A pacer, with a strict target only while the demand that it sees has surged | 88% | 0.9 s and over |
| A strict target above the ordinary rate; probes weighed by their length; half the gain | 99% | 203 to 973 ms |
| Growth that slows as the limit rises | 100% | 124 to 259 ms |

The first row had 18,000 reads a second offered, at which the benchmark was itself 130 ms late, and the others 11,400. Its fault was that a client which gathers and throttles hides its demand, so the strict target never applied.
The last row's cause: one node of six held a limit of 0.3 cores while three were at the floor of 0.035, since equal multiples keep any ratio.

Nine nodes on two cores that events alone keep 90% busy, with three times the reads that they held, from separate Go clients:

| | intake in the worst 10 s | |
|---|--:|---|
| 49e901c7 | 15 to 40% | an earlier measurement |
| The pacer, and 64 express connections | 82% | 51 leases were granted in 30 s |
| And a lower floor for a node that starves | 24% | every log changed leader in the first second |
| And reads wait for an express connection; one late sample is enough after a jump; a limit lingers | 99%, 100% | 0 and 9 leases were granted |

**Over HTTP it still collapses.** 7,500 single reads a second, each made again at once if refused, against a capacity of about 2,200 on two cores:

| | events in time, by 5 s | reads answered a second |
|---|---|---|
| Refusals held | 74%, 49%, 77% | 80 to 640 |
| Refusals not held | 76%, 65%, 79% | 150 to 360 |

In a larger run, half of the nodes' CPU was in `net/http`'s connections and under half of that in handlers; accepting and closing took 12%. The pacer was near its floor, so what is left is the refusals themselves.
Pacing `accept` would make such clients wait for nothing, but would lock out health checks and every new client too, and was not tried.

**A stampede in `chaos`** had two writes refused in its first 200 ms, as the readers at the same address held all of that client's request memory. Reads now leave an eighth of the budget.

**The calm path**, at scale 0.05 on three cores, beside the tree of that morning and with all other changes since: 93,000, 85,000 and 77,000 events a CPU-second, against 92,000, 89,000 and 78,000.

## The suspected loops

| loop | found |
|---|---|
| Calls spill into HTTP | **Real, and the worst.** HTTP/2 handlers took 15% of the nodes' CPU with 16 connections and 8% with 64, much of it to refuse. New clients have no connections yet, so a surge began wholly there. |
| Timeouts buy handshakes | **Likely.** With small writes over HTTP/1.1 that give up after 1 s, six nodes on two cores fell to 3% of their intake and stayed there after the load was back to what they had held. Refusals were being held past the clients' deadlines. A limit on writes and a briefer hold were added together, and that load was not tried again. |
| Recovery is slow | **Real** in the throttle's model: see below. |
| A slow read costs many quick ones; dead work | Not measured apart. Hedges have a budget, an overloaded price is not asked for again, and express calls carry deadlines. |

## The throttle, one change at a time

Each row takes one change out of the finished throttle, in the fluid model of `throttle_test.go`.

| without | result |
|---|---|
| The climb to the rate held | 5 s after a stall of 20 s, 1% of the earlier rate, against over 95% |
| The lag of a quarter of the ranges | A few lagging ranges stop all intake, and all merging |
| Dividing one rate with the twin | Own senders keep 56 to 60% of their rate in a flood of both regions, against over 85% |
| The gentler slope against a flood | 82% of the capacity, against over 85% |
| Holding the gain to 1.5 on full cores | A flood's first lag is 2.2 to 2.8 s, against under 2 |

On real processes, with three times the events, the weaker region's own senders had 138% and 73% of the rate that they held before, in two runs. They had 25% at 49e901c7.
In the second the twin kept 115%, and why was not found: the twin is rationed only during a delay, and takes what a client that backs off leaves.

## Wrong guesses

- **That the gentle slope suits the twin's lag too.** Shipping and merging keep that 200 ms above its least, which left a gain of one: an idle shard took 30 s over a fill of 10 s. It now has a dead band.
- **That any failed write is waste.** A dormant log's `unavailable` would have become `overloaded`, and the Go client doesn't turn to the twin for that.
- **That the benchmark could share a mutex among its reads.** Go 1.26's collector spent 56% of four cores in `adjustsudogs`, walking the list of a mutex's waiters once for each of them.

## Not built

- **Request IDs in express.** A deadline and half a second of grace keep the connection, and each end still does a call on one goroutine.
- **A gateway that never searches for the Go client.** It still goes around a stale replica or a moving lease, and only leaves the hedging to the client.
- **Shedding streams.** They are bounded by memory alone.
- **A refusal that is cheaper than `net/http`.** Past the rate at which refusing single reads fills the cores, a node starves.
- **A limit that stands before any overload.** It would spare the acks of a flood's first 200 ms, but would refuse bursts on any busy machine.

**Parts that waited.** In a read flood the Go client's `Cells` returned parts 7 s old and not `partial`, as each had waited for another part's retries. Both clients now judge the parts again by their own clock, if the call took over 250 ms. Reading the stale parts again was not built: it would add load in an overload, and need not end.
