# Fixed shares for reads

**The problem.** The limit on reads searched for a rate by the scheduling delay. So it took a slow host for an overload, and refused reads on nodes that were half idle.

## The design

Reads are sure of a share of the node's CPU time. Beyond it they start half a millisecond of work on each core, and then wait until the node's other work has had a turn.
They get nothing beyond their share while the cores are full and events are behind. A read is refused only once it has waited 500 ms. `internal/admission/reads.go` has the numbers.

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

### Wrong guesses

- A node's part of the cores was first its own use over how busy they are. In the model of a busy neighbour that refused 819 reads, probably because the node's own use is averaged from zero. The node now also counts on what one core has to spare.
- Events first counted as behind only if ranges lagged or writes were limited. A node that ran a second late then gave a greedy client's streams 2,776 writes, where its test allows 2,500. Hence the rule of 50 ms.

### Known risk

Readers with a bounded number of calls in flight may never overflow the queue. They would then keep half of the node's CPU until events are behind.
