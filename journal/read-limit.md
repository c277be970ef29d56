# A limit on reads that follows the delay within milliseconds

**The problem.** After [two](shedding.md) [attempts](cheap-refusals.md), the limit on reads still moved ten times a second, by a target that depended on whether reads had "surged".
It began too late for the acks, took seconds to grow back after a stall, and held a slow or crowded machine at its floor for good. On three CPUs, 42,000 HTTP reads a second against a capacity of 14,000 left 70% of the events in time, and 8% of the answers.

## The design

- **The signal is the same, and is taken better.** A timer writes to a pipe, so the probe waits in line with the sockets. The old one yielded, and Go looks at such goroutines every 61 turns, however many sockets are ready.
- **The probe is the pacer's clock.** It runs every 3 ms, or up to 20 on a node with little CPU, but only while reads are above their floor or something is limited. Each one moves the limit, and starts the reads that have been earned. Late time earns nothing above the floor.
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
With `GOGC=800` 0.3% of acks were slow, against 0.9% in a larger flood before. So a node that has stayed on time by limiting its reads allows up to 512 MB more garbage, if sixteen times that is free.

**The wrong guess was that connections should be accepted more slowly still.** A sender whose ack is late needs a second connection, and its SYN was dropped with the readers'. Go's client also keeps every dial going, so a node ended up with 2,600 connections, against 1,100 when they came promptly.

## Floods of events

The throttle now takes the same delay: [FLOOD-5](bugs/FLOOD-5-no-room-for-checkpoints.md). By the Go client at three times the capacity, `goodput_share` went from 0.80 to 1.31, and the oldest watermark from 4.4 s to 1.9, in one run each. The 0.85 by HTTP is from before this change.
The first version held back only the region's own senders, so a stronger twin's flood left them a third of their rate. They now keep 85% of the twin's.
A twin that is a second behind gets 5% more of a flooded region's rate, which only the model has shown.

After all nodes were stopped for 2 s in a rush at scale 0.2, acks were on time again after about 6 s. What is left is probably the throttle, which takes an honest backlog for a flood.

## What still fails

**Nine nodes on one CPU**, 55 to 90% busy with a million events a second, and then nine benchmarks of Go readers where two had been held. Intake fell to between 16 and 60% in all six runs, whatever was changed.
On two CPUs, with 1.8 million events a second and three times the eight readers held, it stayed at 100%.

| on one CPU | intake in the first 10 s |
|---|--:|
| Nodes and clients from before this work | 99%, and 89% in the worst |
| Today's, with the old admission control | 27% |
| Today's nodes, and the old clients | 85% |
| The old nodes, and today's clients | 33% |
| Today's, without shared parts of wide reads | 53% |

That pointed at the newer Go client or benchmark, but [more runs](one-cpu-floods.md) did not bear it out. With reads held to a twentieth of the CPU, the rest went to refusals, new connections and forwarded writes.
Three things were mended on the way, none with a gain that could be told. Each of the client's pings closed its connection, as it left the body unread.
The room for garbage raised page faults from 4% to 11% of the CPU, so a starving node gets none. And probes are rarer on a small node. Keeping the floor low for a second after a late sample was tried, and taken back.

**`restart_under_overload`**, with everything on three CPUs, had 66%, 33% and 30% of its events in time, against 1.5% before, and broke P74 each time. A fourth run's benchmark had not ended when it was stopped after 200 s, which was not traced.
In the first, the checker's short lists shared a lane with the flood of single reads; they now have their own. The last also reported a wrong sum: its seed, 864858447, picked an area that holds one of the checker's zones.

**Accepting has no good rate.** One connection for each 100 µs of the limit, but at least 500 a second, gave the best run by HTTP in [the figures](../docs/performance.md#overload). With a least of 100, which spares a starved node, senders timed out: that is the second run, and the plotted one.
The third has the present rule, a least that follows the node's CPU. A node can't tell a sender's connection from a reader's until it has paid for it. A second port for senders would settle that.

## Not built

- **A target for idle time instead of the delay.** At its capacity the cluster was 96% busy with acks under 65 ms: idle time goes to wake-ups long before anything waits.
- **A loop of its own for refusals**, on a second epoll set. It might save a third of their cost, without TLS, and only on Linux.
- **Not reading, and not accepting.** A pool that hands out its connections in order then sends each request just as it expires, and senders can't connect.
