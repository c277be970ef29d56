# The full load at version 6, beside 9e3ba8e0

The builds took turns, three times each, on a machine that ran nothing else. The windows were short. Every recount was right.

## By HTTP and gRPC, on 10 cores

    scripts/on-cores 10 /tmp/run --scale 1 --via http --fill 5s --settle 10s --duration 20s

Readers used the client port. "Failed" means that over 1% did.

| | 9e3ba8e0 | 43f34da2 |
|---|---|---|
| HTTP: cores | 9.4, 9.2, 9.2 | 7.9, 7.7, 7.6 |
| Single read p99, ms | failed, 97, 80 | 31, 30, 27 |
| 300 cells p99, ms | failed, 365, 347 | 32, 35, 31 |
| Ack p99, ms | 2,931, 90, 86 | 66, 68, 66 |
| gRPC streams: cores | 9.5, 9.5, 9.6 | 8.1, 8.4, 8.1 |
| Single read p99, ms | failed, 1,715, 2,573 | 22, 26, 21 |
| 300 cells p99, ms | failed, 2,278, 3,763 | 25, 31, 22 |
| Ack p99, ms | 114, 96, 102 | 65, 66, 64 |

No read of the new build failed or was partial. It still misses 7 cores, and 20 ms for a single read. These runs don't separate the changes: [the edge](../edge.md), [gRPC](../grpc-transport.md) and [fixed shares](../fixed-shares.md) have each by itself.

## By the Go client, on 6 cores

    scripts/on-cores 6 /tmp/run --scale 1 --fill 5s --settle 10s --duration 25s

| before the edge and the fixed shares | 9e3ba8e0 | b604b6ce |
|---|---|---|
| Thousands of events per CPU-second | 470, 537, 576 | 561, 589, 457 |
| Single read p99, ms | 18, 12, 13 | 13, 14, 20 |

| with them, and the pricing features | 9e3ba8e0 | e6839663 |
|---|---|---|
| Thousands of events per CPU-second | 453, 561, 550 | 540, 605, 499 |
| Single read p99, ms | 21, 12, 13 | 11, 15, 80 |
| Ack p99, ms | 76, 63, 63 | 63, 64, 143 |
| The same with `--reads 0`: thousands of events per CPU-second | 752, 776, 774 | 847, 922, 579 |
| CPU-seconds that the host withheld in each pair of runs | 0.4, 0.3, 0.4 | 0.9, 0.2, 266 |

The new build's third pair missed the steady gate, on a host that withheld much of its time. The targets of 600,000 and 900,000 are for full windows, which these runs did not have.

## A cut of 40 s, on 12 cores

    scripts/on-cores 12 /tmp/run --scale 1 --scenario long-cut --cut 40s --fill 3s --settle 5s --fault-at 3s --duration 60s

| | 9e3ba8e0 | 1cfab633 |
|---|---|---|
| Drained in, s | 30, 15, 13 | 9.4, 9.5, 18 |
| Ack p99, ms | 336, 85, 74 | 84, 84, 92 |
| CPU-seconds that the host withheld | 3, 10, 14 | 1, 1, 62 |

The target is a tenth of the cut's length. Ten minutes were not run.
