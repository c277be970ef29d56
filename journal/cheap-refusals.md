# Making a refusal cheaper than an answer

**The problem.** After [the shedding](shedding.md), three times too many single reads over HTTP still left a quarter of the events. A refusal through `net/http` cost about 110 µs with its share of the connections, and an answer about 350.
Clients that retry once make 4.6 refusals for each read that the cluster could serve.

All runs had six nodes on two cores of a virtual machine whose other 30 were overcommitted, and their data in memory. **The same two cores served between 2,500 and 7,500 HTTP reads a second, from one minute to the next.**
So a capacity that is given to a run is only a guess at that run's, and only large effects can be told. The rows are single runs of `bench --scenario overload --fault-for 15s`.

## HTTP, step by step

Each row adds to the one above. The benchmark had two cores, and offered up to 8,400 reads a second.

| change | events in time, worst 10 s | reads answered a second | connections at a node |
|---|--:|--:|--:|
| None | 26% | 98 | 2,700 |
| `fastpath`: a plain loop for the busy routes. A refusal takes 58 µs | 10% | 70 | 2,300 |
| A full lane refuses newcomers at once, single reads unparsed, and none is held. 30 µs | 23% | 125 | 3,500 |
| **Connections are accepted slowly** | 100% | 1,012 | 970 |

**The wrong guess was that refusals were the loop.** It was connections. A delay of 100 ms has HTTP/1.1 clients open one for each request of that time, and each costs as much as several refusals.
Past a second every request times out, and so has a connection to itself. Whether slow accepting would do without the cheaper refusal was not tried; by the costs above, refusals alone would fill 1.4 cores.

**Slow accepting had a collapse of its own.** After a stall of over a second the kernel's queue held only clients that had given up, and the west's senders kept 30% for the rest of the flood.
So the queue is cut to 32 for each core, and abandoned connections take no turn. With all nodes stopped for 1.6 s in a flood, every event was in time again within 10 s.

`fastpath` parses with `http.ReadRequest`, at about 5 µs. fasthttp was not tried: it could save only that, and would be a second parser on the port. The send and the receive are about 22 µs of the 30.

## Acks

| change | result |
|---|---|
| A target delay of 4, 2.5 and 1.6 ms, for 15 s each in one flood | Ack p99 of 180 to 280, 180 to 450, and over 380 ms. The machine slowed meanwhile. **Not taken** |
| The pacer earns nothing while its timer is late, on and off every 4 s in one flood | Writes that took over 100 ms at the node, of 450 a second: 12, 23, 13, 14 and 130 with it off; 2, 0, 0, 0 and 31 in the next 4 s with it on. **Taken**, at a tenth and not nothing, so that a starved node still answers |
| A heavy surge is limited from a delay of 4 ms, not 10 | Up to 18% of reads were refused at the capacity, and acks were not plainly sooner. **Taken back** |

The gate is still missed: [FLOOD-4](bugs/FLOOD-4-reads-delay-acks.md).

## gRPC streams

A refusal was a worker, a visit and a packet. A stream now writes its refusals together, and refuses single reads on the goroutine that receives.
With only the first, and 100 ms, two runs answered 100% and 58% of the capacity. With both, and 200 ms, 73% and 78%, of a flood that was a seventh larger.

## The last runs of reads

| way | the benchmark's cores | events in time | reads answered, of the rate before | ack p99, ms | oldest watermark, s |
|---|--:|--:|--:|--:|--:|
| Go client, 39,000 a second | 6 | 100% | 296% | 142 | 1.0 |
| HTTP, 9,600 | 6 | 100%, 100% | 143%, 73% | 171, 322 | 0.9, 1.2 |
| gRPC streams, 9,600 | 2 | 100%, 100% | 73%, 78% | 227, 230 | 0.8, 0.9 |
| **HTTP, with a starved benchmark** | 2 | 93%, 58%, 76%, 68% | 17 to 32% | over 1,000 | 3.1 to 7.8 |

In the last row the benchmark offered only 60 to 85% of its reads, was up to 500 ms late, and also carried the link. The nodes held 2,000 to 3,000 connections each, with delays mostly under 10 ms.
Its own dials probably feed its lateness as they did the nodes'. That was not profiled, so the nodes' part is not ruled out.
Only the second run by HTTP on six cores had the final code; the others had the stricter start that was taken back. Neither run by gRPC held its capacity beforehand.

Nine nodes on two cores, at 1.4M events a second and with three times the Go readers that they had held, kept 100% of their intake in the worst 10 s. About half of a probe's reads of 128 cells got no answer meanwhile.

## The Go client

- **Its throttle undid its gathering.** A read that the throttle refuses ends at once, so reads no longer overlap, and each call that passes carries one. A wide read then wins the draw at every node almost never.
  That fits the probed cell with no price [on 2 × 12 machines](runs/separate-machines.md), where it was not tried again. A refused call now doubles its queue's gap, up to 100 ms. At a fake node that takes 31 calls a second, 96% of 250 reads a second are answered.
- **A read that a node has refused is tried again after 100 ms**, not a second, and the client's small reads have a lane of their own. Beside a plain flood from the same address, probes had waited 4 s.
- **Batches with one refused cell filled the window.** The refusal now lists the cells. The client sets their events aside, sends the rest again, and frees their room in the buffer.
  Each such request is sent at least twice, and a sender with hundreds of new cells in every request still slows down. Freeing only the window would have filled the buffer a second later.

## Floods of events

| run | result |
|---|---|
| Three times the events, nine nodes on two cores beside a stronger twin, by the Go client | 137% of the 2.4M a second that a ramp had held; the east's own senders 126%. Reads were partial throughout, by up to 5.7 s |
| `--excess-of events` by the Go client, with its own ramp | 865,000 a second: 101% of the 10 s before, and 71% of the ramp's 1.22M. That was never held again: a step of 5 s can miss the checkpoints |
| By HTTP, from 500,000 a second to 1.5M | 71%. With refused bodies dropped 128 KiB at a time, and cores that others no longer shared, 205%. The two were not told apart |
| By gRPC, from 400,000 to 1.2M | 227%. Both of these began far below the capacity, so neither was three times that |
| `scripts/flood -both -rate 15e6 -duration 15s`, twice | 1 and 147 of about 890 reads partial, and 0 and 8 refused; watermarks up to 2.1 and 4.4 s; ack p99 0.75 and 1.3 s. [FLOOD-5](bugs/FLOOD-5-no-room-for-checkpoints.md) |
| Steps from 600,000 to 12M a second, by the Go client | Level at 1.7M to 2.0M. The step to 1.2M got only 908,000, for a cause that was not found |

## A run that never settled

`bench --via http --scale 0.1 --sources 20`, with two cores for the nodes and two for the benchmark. Before these changes it took 144,000 of its 200,000 events a second, and acks took 14 s.
With them it stayed overloaded from the fill until it was stopped after 270 s. It took about its rate of events, but watermarks were up to 20 s old, and about a tenth of the reads were answered.
Its clients retry for 10 s or more, which made 10,000 refusals of reads a second and 1,100 of writes. All four cores were full. Whether the load would fit without those retries is not known.

## Not done

- **Fewer mechanisms.** The pacer's wait before each refusal is gone. Slow accepting and paced streams are new, and go by the same signal.
- **Streams are paced with the reads**, and only a test in made-up time has shown it.
- **What `fastpath` saves on an answer** was not measured.
- **A client that opens a connection for each request** gains nothing here, and in an overload competes for connections with health checks and new senders.
