# A limit on reads that follows the delay within milliseconds

**The problem.** After [two](shedding.md) [attempts](cheap-refusals.md), the limit on reads still moved ten times a second, by a target that depended on whether reads had "surged".
It began too late for the acks, took seconds to grow back after a stall, and held a slow or crowded machine at its floor for good. On three CPUs, 42,000 HTTP reads a second against a capacity of 14,000 left 70% of the events in time, and 8% of the answers.

## The design

- **The signal is the same, and is taken better.** A timer writes to a pipe, so the probe waits in line with the sockets. The old one yielded, and Go looks at such goroutines every 61 turns, however many sockets are ready.
- **The probe is the pacer's clock.** It runs every 3 ms, but only while reads are above their floor or something is limited. Each one moves the limit, and starts the reads that have been earned. Late time earns nothing above the floor.
- **The floor says what reads are not to blame for**: 15% of the node's CPU time, or 1.3 times their ordinary rate less a quarter of what is refused, or what idle cores have room for. Lagging ranges withdraw all but the first.
- **Refusals come out of the limit, and leave in batches.** They are held for up to 250 ms, but only while that brings no new connections.

Gone: the three targets and the rule that chose among them, the pacers' timers and their discount for lateness, the sleep of each refusal, and the sampler's own probes.

## Step by step

Six nodes had three CPUs and the benchmark five, on a virtual machine whose other CPUs were full. **Its speed changed by a factor of two within minutes**, and each row is one run of 15 s, so only large effects can be told. Each row adds to the one above.

| HTTP, 19,000 to 21,000 reads a second | events in time | answered, of the rate before | acks over 100 ms |
|---|--:|--:|--:|
| The fast limit, with connections accepted at 100 to 500 a second | 99.5% | 45% | 13% |
| Refusals come out of the limit | | 31% | 14% |
| *The same on one thread a node: not taken* | | 28% | 19% |
| Reads start in batches; forwarded ones don't wait twice; cheaper refusals | | 64% | 6.8% |
| Rarer collections, in a run that found its own capacity | 98.3% | 47% | over 1% timed out |
| **Connections are accepted four to five times as fast**, and a first request can be shed | | 183% | 0.5% |

**A refusal costs a fifth of an answer**: 27 µs against about 130, of which the kernel has 14. Three times the capacity, asked twice, makes 4.6 refusals for each read that could be served, so refusing alone takes nearly all that reads had.
What helped was to make answers cheaper. A node calls each peer, and makes a quorum read, every few milliseconds whatever they carry. Reads that start together every 18 ms share those.

**Collections were the acks' tail.** By gRPC, with 18,000 to 27,000 reads a second, the seconds with none had hardly a slow ack. One took 124 ms, over half of its CPU time in assists.
With `GOGC=800` 0.3% of acks were slow, against 0.9% in a larger flood before. So an overloaded node allows up to 512 MB more garbage, if sixteen times that is free.

**The wrong guess was that connections should be accepted more slowly still.** A sender whose ack is late needs a second connection, and its SYN was dropped with the readers'. Go's client also keeps every dial going, so a node ended up with 2,600 connections, against 1,100 when they came promptly.

## Not built

- **A target for idle time instead of the delay.** At its capacity the cluster was 96% busy with acks under 65 ms: idle time goes to wake-ups long before anything waits.
- **A loop of its own for refusals**, on a second epoll set. It might save a third of their cost, without TLS, and only on Linux.
- **Not reading, and not accepting.** A pool that hands out its connections in order then sends each request just as it expires, and senders can't connect.
