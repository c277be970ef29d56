# Senders connect ahead of readers in an overload

**The problem.** When a region crashed in a flood of HTTP reads, its logs had leaders after 2.6 s, yet [acks paused for 10 s and more](runs/promises-eighth.md#what-broke).

## The trace

`ss` was read each second, and each of the scenario's sends was logged with whether it needed a new connection. Of 108 that timed out, 102 did.
The listen queues, of 50 to 300 connections, stayed full for 10 s and more. A node took a few hundred connections a second, and the readers wanted about 3,000, since Go's client keeps every dial going.
The kernel drops a sender's SYN as readily as a reader's, and the next comes a second later.

## The design

In an overload the listener takes new connections as bare descriptors, into an epoll set of its own (`socket.Triage`), and peeks at their first 32 bytes.
Reads over REST wait for the same slow turns as before, mostly newest first. All others have turns of their own. A connection that has sent nothing comes last, and an abandoned one is closed unserved.
Sorting is held to a quarter of the node's CPU time, by an estimate of 15 µs for each that was not measured. Beyond that the kernel drops SYNs as before.

TLS hides the request, so **a port with certificates gains nothing**, and keeps the kernel's queue. A second port for senders would serve both, and would be one more thing to deploy.

## Measured

Six nodes had two CPUs, and the clients four, on a virtual machine whose other CPUs were busy. Builds took turns. Before is 263c8dce.
Most runs of `restart_under_overload` were cut short 15 s after the crash, and so had no recount. The whole ones had right recounts.

| `restart_under_overload`, east's longest pause, s | before | with triage |
|---|---|---|
| Acks | 15.8 and not over, 16.9, 7.1 | 6.8, 7.1, under 5, 5.6 |
| Prices | 6.5, 5.5, 5.0 | 6.7, 6.4, 5.9, 5.3 |
| Sends that timed out on a new connection, counted in the short runs | 102, 29 | 8, 12, 10 |
| Acks in a flood of events | 8.7 | 10; and under 5, with the trial's short queue |

A last whole run of each kind, with no run of the old build beside it, paused acks for under 5 s and prices for 5.8 under reads, and both for 7 under events.
**The scenario still fails**: [FLOOD-8](bugs/FLOOD-8-a-crash-in-a-flood.md). Prices may be half a second later than before. In a flood of events no gain can be told.

| 18,000 HTTP reads a second for 10 s, after 6,000 | events in time | ack p99, ms | reads answered a second | the benchmark's own lag, p99, ms |
|---|---|---|---|---|
| Before | 98.6, 98.4, 99.2% | over 1,000, over 1,000, 285 | 1,227, 1,416, 1,483 | 24, 4, 5 |
| With triage | 99.1, 100, 99.8% | 376, 275, 248 | 1,923, 7,072, 3,573 | 4, 20, 31 |
| And the short queue of refusals, not taken | 95.9, 96.5, 96.4% | over 1,000 in each | 1,097, 1,306, 1,053 | 109, 211, 149 |

    taskset -c 2-5 twinsurge bench --scenario overload --excess-of reads --via http --node-cores 0-1 --read-capacity 6000 \
        --scale 0.05 --cells 50000 --sources 60 --fill 3s --settle 3s --fault-at 5s --fault-for 10s

Only 53 to 100% of the 6,000 were answered, so this is three to five times the capacity. With twice the events and 21,000 reads, one run of each had an ack p99 of over 1 s, and answered about 1,100.
At its 7,000 before the flood, the old build answered 5,000 and the new one 2,100. The runs above didn't repeat that.

**The cost.** A reader's dial now succeeds, and its request waits on that connection. One that gives up after a second so closes more connections than before, which costs its own CPU.

## Not taken

- **No pacing at all.** It collapsed for good: every queue held 4,000 abandoned connections, and acks paused for 30 s, until the run ended.
- **[A short queue of refusals](patches/short-refusal-queue.patch).** Refusals beyond their budget wait up to 750 ms, which saves nothing, and takes a connection for each. With no such wait a node had 1,050 connections, not 2,300.
  But with a wait of 100 ms all three runs were worse, with a starved benchmark. Why was not found. One run with 18 ms, and two with none, were like those of triage alone.
- **A floor for writes at 1.3 times their ordinary rate.** The limit on writes does fall below that rate in a storm of connections, even while no read is refused. With the floor, a flood of events paused acks for 14.5 s; with no holds of other refusals too, for 6.3. Those are single runs.

The first three runs were of an older build, by mistake, and are left out.
