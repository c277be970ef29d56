# Fixed shares for reads

**The problem.** The limit on reads searched for a rate by the scheduling delay. So it took a slow host for an overload, and refused reads on nodes that were half idle.

## The design

`internal/admission/reads.go` has the numbers. Nothing searches for a rate, or remembers one.

- **Reads are sure of a share of the node's own CPU time**, by an estimate of their cost: 80% while the cores have room, 35% once they are 80% busy, 15% while events are 250 ms behind, and 5% in a flood.
- **Beyond that they take turns.** Half a millisecond of work starts on each core, and the next waits until the node has got round its other work. On full cores there is no such turn while that work is slow, or a commit is late.
- **The excess waits.** A read is refused only after 500 ms, and its connection brings nothing else meanwhile. A refusal begins a flood, in which the newest are served first.
- **While reads wait, a port accepts 100 connections a second.**
- **A delay on cores with room is no overload**, for the limit on writes and for background work too.

Gone: the search and its floor, the held refusals, the growing `Retry-After`, and the three ways of refusing a read before it was parsed.

## The runs

All are on a virtual machine with a load average of 50 to 300, with the data in memory, and with right recounts. **Each row is one run, and the machine's speed varied by half**, so only large effects can be told.
Floods had six nodes on two cores and the benchmark on two more. From about six times the reads the benchmark was short of CPU itself: it offered half to all of the flood, and ran up to 0.4 s late, which delays acks and the link between the regions.

    twinsurge bench --scenario slow-hosts --node-cores 0-5 --scale 0.1 --reads 4 --fill 1s --settle 5s --duration 20s

| slow hosts | reads refused | failed | wide read p99, ms |
|---|--:|--:|--:|
| A core for each node: before | 552 | 527 | failed |
| Shares of 35% and 10%, and turns of 1 ms; of 4 ms | 0; 0 | 0; 0 | 282; 105 |
| Two nodes on each of three cores, at scale 0.012 to 0.02: before | 840 | 42 | failed |
| A share of 15%, and nothing earned in a late turn | 391 | 0 | 3,533 |
| A share of 35%, with the benchmark 0.2 s late | 8 | 0 | 1,062 |
| And 80% on cores with room, in four runs | 0 | 0 | 330, 832, 148, 309 |
| As it is now, in two runs. The first had 2 partial reads | 0 | 0 | 646, 47 |

Two more runs with a core each failed thousands of reads. In the second, another program was seen to take half of four of the cores, which left those nodes less than their events needed. The first was probably the same.

    twinsurge bench --scenario flood --node-cores 0-1 --scale 0.045 --read-via http --senders-port --excess 10 --fill 1s --settle 4s --fault-for 10s

| HTTP readers on the senders' port; each step adds to the last | times | busy before | events in time | reads answered a second |
|---|--:|--:|--:|--:|
| Before | 3; 6; 10; 10 | 72; 69; 64; 75% | 100; 87; 88; 91% | 2,611; 1,432; 1,423; 1,454 |
| Shares, with a full queue refused at once and before parsing, and 400 connections a second | 10 | 68% | 30% | 1,370 |
| Without the refusals before parsing | 10 | 71% | 41% | 1,887 |
| *Without pacing connections: not taken* | 10 | 61% | 23% | 852 |
| **The excess waits, and 100 connections a second** | 10; 3; 10; 4 | 60; 70; 70; 62% | 99; **81**; 96; **84**% | 4,228; 2,832; 3,329; 3,017 |
| A flood lasts 3 s, and the share falls when commits take 150 ms | 4; 10 | 61; 63% | 100; 93% | 4,216; 2,844 |
| No extra after a slow turn | 4; 6; 10 | 59; 63; 70% | 100; 100; 87% | 4,555; 7,281; 2,124 |
| *Without the rule of late commits: not taken.* Ack p99 was 694 ms, against 108 | 6 | 69% | 100% | 5,086 |
| *Without triage: not taken* | 6; 10 | 63; 61% | 100; 89% | 5,699; 3,782 |
| As it is now: the share falls at 250 ms | 3; 10; 10 | 59; 60; 59% | 100; 95; **76**% | 4,539; 4,509; 2,404 |

| ten times the reads by the Go client | busy before | events in time | ack p99, ms |
|---|--:|--:|--:|
| Before | 74; 67; 77% | 67; 100; 97% | over 1,000; 326; over 1,000 |
| Turns of 10 ms, and events late from 250 ms | 69; 75% | 29; 28% | over 1,000 |
| Turns of 1 ms, and late from 50 ms | 77; 75% | 78; 100% | over 1,000; 934 |
| And held for 100 ms after | 78; 74; 80% | 88; 100; 100% | over 1,000; 700; 723 |
| No extra after a slow turn | 73% | 100% | 553 |
| As it is now | 51; 55% | 100; 100% | 407; 403 |

In `overload`, at three times a given capacity, `goodput_share` was 0.98 to 1 before and after, by HTTP and by the Go client. HTTP answered 1.2 to 2 times the capacity, against 0.9.
The ack p99 misses its 100 ms as before: 150 against 128 ms by the Go client, and 496 to over 1,000 against 486 by HTTP. After one flood by HTTP, 7% of reads still failed in the next 5 to 10 s. In another, which failed 0.4%, 10,000 of the readers' dials were still arriving.

## Wrong guesses

- **A bound on work in flight would be enough.** Six nodes that share two cores each get a fair sixth of them from the kernel, whatever they do with it. A turn of 20 ms at each kept commits waiting for 0.7 s, and the logs' throttle then cut intake for seconds after the delay was gone.
- **Refusing quickly and cheaply helps.** It frees the connection for the next request, so the node refuses at the full rate of the flood. A wait costs nothing.
- **Reads might drop to 10% once a commit takes 150 ms.** In the model, a neighbour then cost a node its ordinary reads.
- **Only a refusal shows a flood.** One that is a little over the share fills the cores a second or two before anything has waited 500 ms.

## Not done

The scheduling delay still decides whether reads get a turn beyond their share on full cores, and it still drives the limit on writes.
Triage took 8% of the CPU in a flood, and showed no gain beside these limits, with senders by the Go client or by HTTP; at ten times the run without it was better. It stays because it is for senders that reconnect after a crash, which was not run.

## An earlier trial, which still went by the delay

A patch on 900f2c5b (kept until 98ef9323) removed that search, its trigger and its memory of the ordinary rate. Reads are sure of a share of the CPU that the node can get:

| when | share |
|---|--:|
| Events keep up | 50% |
| Ranges lag, writes are limited, or the mean delay is 50 ms | 15% |
| Reads ask for more than their share and are being refused, and the cores are 80% busy | 3% |

Beyond their share, reads get time only after a probe that took under 3 ms. A burst may queue 250 ms of work before a read is refused, up from 50 ms.
The probes, the held refusals and the paced listener stay, and no limit on threads, connections or cells is added.

### What was measured

One run each, with six nodes on two cores of a busy virtual machine, and readers by the Go client. Both recounts were right. **One run can't tell these builds apart**, and the nodes were under the 65% that the scenario asks for.

    twinsurge bench --scenario flood --node-cores 0-1 --scale 0.1 --excess 10 --fill 1s --settle 8s --fault-for 10s

| | busy before | events acknowledged in 1 s | ack p99 | reads answered a second, of 25,300 | oldest watermark |
|---|--:|--:|--:|--:|--:|
| Without the patch | 61% | all | 864 ms | 23,800 | 1.9 s |
| With it | 56% | all | 341 ms | 24,900 | 1.4 s |

The tests of `admission` and `gateway/transport` pass unchanged. The patch adds none.

**Not run:** `slow-hosts`, which is the reason for the change; `overload`; a flood by HTTP; the steady load; and each change by itself.

### Its wrong guesses

- A node's part of the cores was first its own use over how busy they are. In the model of a busy neighbour that refused 819 reads, probably because the node's own use is averaged from zero. The node now also counts on what one core has to spare.
- Events first counted as behind only if ranges lagged or writes were limited. A node that ran a second late then gave a greedy client's streams 2,776 writes, where its test allows 2,500. Hence the rule of 50 ms.

### Known risk

Readers with a bounded number of calls in flight may never overflow the queue. They would then keep half of the node's CPU until events are behind.
