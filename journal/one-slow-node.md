# One slow node in a large region

## The problem

At 9e3ba8e0, 2 × 48 one-core machines took 6M events a second and served 57% of their reads, while half idle. Their hosts took a quarter or more of a machine's
time in 8.7% of all seconds, and half or more in 2.2%. A read of 300 cells needs nearly every node, so some part of it is always slow. Several rules then let that one node set the pace for all:

- Four refused parts closed `route.Arrears`, and a client began no wide read. One refused shared call carries more parts than that. Clients were held back 1.3 million times in a run of 40 s.
- A client had 2,048 open parts for all nodes together, which is 51 reads of a region of 40 publishers.
- A stalled feed cost a further round of pulls, which is 400 to 700 ms in a large region.
- A holder that woke from a stall gave prices that were partial only because of that stall.

The nodes' needless refusals are [a separate fault](fixed-shares.md), which most runs below still had. **Nothing here was run on separate machines.**

## How it was measured

`bench --scenario stragglers` stops and continues the nodes' processes, as often as those hosts did. It needs no core for each node, unlike `slow-hosts`.
The runs below had three cores for all nodes and one for the benchmark, on a busy machine, and a build that pulls every 500 ms as a large region does:

    twinsurge bench --scenario stragglers --nodes 8 --stop-every 40s --scale 0.003 --reads 20 --sources 32 --fill 1s --settle 4s --duration 40s \
        --node-cores 0-2 --node-flag=--shards=2 --node-flag=--passive-standby-from=1 --unpinned-reads --seed N

That is six times the default rate of stops. Each p99 is of the worst 10 s, and so mostly of one stop. A seed fixes the stops, but not which roles they hit. Every recount was right.

Two larger setups were too much for three cores. 2 × 24 with 30,000 cells a second collapsed before any fault. 2 × 12 with 9,000 used 2.1 to 2.7 cores, and wide reads' p99 was 2.2 to 2.6 s with and without the limits and the feed below.
The one run of it with the hedge collapsed, and failed 50,000 reads. The cause was not found: the machine's load was near 200 then. So the hedge has not been shown to be harmless on full cores.

## Limits by node

| option for the refused parts | |
|---|---|
| A larger fixed count | It would have to fit both 10 reads a second and 2,000. Not built |
| Close the gate once a part has been owed for 250 ms | A flood of ten times would let in 2.5 s of work first. Not built |
| **A node may owe what it has served in the last 250 ms, and always four** | Chosen. In a flood the queue stays at 250 ms of the node's own work |

One of three fake nodes refuses a share of its calls, on a made-up clock, under 200 wide reads a second. Times are in ms.

| calls refused | before: p50, p99 | after |
|---|--:|--:|
| 1 in 10 | 60, 310 | 48, 214 |
| 1 in 5 | 113 to 120, 334 to 583 | 58, 242 to 249 |
| 1 in 3 | 253 to 370, 2,196 to 2,831 | 71 to 75, 266 to 414 |

Open parts are now limited to 256 at each node. With 3,000 reads piled up at a frozen node, a read of the other nodes' cells used to time out, and is now answered.
**These limits showed no gain under `stragglers`**, whose small load reaches neither of the old ones.

Whether the larger limit costs anything in a flood is open. `overload` offered 24,000 to 26,000 reads a second to six nodes on one core, with the limit of four and the new one in turn.
They served 10,400 and 2,900 reads a second with the old limit, and 6,500 and 3,600 with the new; `goodput_share` was 0.99 and 0.58, and 0.80 and 0.92. Four earlier runs there could not hold even the load before the flood. On two cores both served all of 21,000.

Three smaller changes were not timed:

- A thin part joins its node's shared call from the reader's goroutine. Only a part that fails or is 100 ms late gets a goroutine, contexts and a `route.Search`.
- Single reads gather for 10 ms from 32 nodes, and 20 ms from 100. A read with no company at its node still leaves at once, so a client with few reads for each node gains little.
  Judging company over all nodes would gather more, but would take a program of 64 goroutines from about 64,000 reads a second to 6,000.
- `Client.Cells` preferred a standby that it was asking anyway, if it had fewer cells than there are ranges. With 512 ranges that sent wide reads to passive standbys. The case is deleted; on three nodes a small read may make one more call.

## The feed

The simulator ran 2 × 48 nodes with 8 logs and rounds of 700 ms, for 60 s. Each node froze for 0.2 to 2 s once in 25 s. These are the ages in ms of running publishers' watermarks, for three seeds:

| | p99 | p99.9 | partial, % |
|---|--:|--:|--:|
| Before | 1,484, 1,422, 1,528 | 2,112, 2,100, 2,073 | 0.122, 0.142, 0.144 |
| Only the hedge at the next beat | 1,378, 1,393, 1,378 | 1,782, 2,132, 1,869 | 0.064, 0.144, 0.076 |
| Only asking a stale log again | 1,280, 1,303, 1,346 | 1,508, 1,474, 1,519 | 0.015, 0.020, 0.027 |
| Only pulling at once after a missed round | 1,459, 1,502, 1,477 | 1,745, 2,052, 1,869 | 0.050, 0.142, 0.055 |
| **All three** | 1,030, 1,089, 1,053 | 1,119, 1,552, 1,216 | 0.011, 0.007, 0.003 |

A node had 74 to 78 messages a second in every case. The oldest watermark was still 2.3 to 2.8 s, where it had been 2.9 to 3.1.
Extra pulls have a budget of a tenth. After an early hedge the reader stays with whichever replica answered first, or in an overload all readers would drift to the leaders.

The change of timing failed `TestPricesAreHandedBackByRangesThatAreNotServed`. The first guess was a fault in handing prices back. It was the script: the simulated operator could take the region for rebuilt before the order had taken effect.
That failed 3 of 24 seeds without any change, and none once the script waits as the operator's own order does.

## A holder that wakes

A price is refused for up to a second after a stall, if it is nearly partial and was fresh when the stall began. Waiting only for the pull is not enough: a moving price is as old as its last step.
In a cut the price was old before the stall, and is given at once.

| seeds 1, 2, 3, with all else in this entry and the nodes' fixed shares for reads | partial reads | the oldest multiplier, ms | single reads' p99 |
|---|--:|--:|--:|
| Without the wait | 0, 83, 61 | 1,894, 2,406, 2,547 | 589, 1,011, 838 |
| **With it** | 0, 0, 0 | 1,741, 1,792, 1,805 | 870, 557, 992 |

It turns partial answers into late ones. Single reads were slower with it in five of the six pairs here and in the next table, by 150 to 550 ms.

## Reads from the other region

The Go client hedges a part that is 100 ms late to the twin, for up to a tenth of its parts. In these runs each such call was delayed by 80 ms, as over the link.

| seeds 1, 2, 3 | wide reads' p99, ms | acks' p99 | single reads' p99 | partial reads |
|---|--:|--:|--:|--:|
| Before | 966, 890, 797 | 253, 357, 525 | 752, 736, 1,216 | 1, 2, 47 |
| The limits, the feed and the holder | 1,210, 992, 877 | 344, 566, 515 | 1,306, 960, 1,427 | 2, 1, 0 |
| **And the hedge** | 235, 298, 422 | 288, 611, 470 | 1,402, 941, 1,216 | 0, 0, 0 |

Half of the single reads are of multipliers, which have one owner and can't be hedged.

**The same hedge in the gateway gained nothing, and is [a patch](patches/gateway-hedges-to-the-twin.patch).** Over HTTP, with a fifth of the reads, wide reads' p99 was 382, 960 and 646 ms without it, and 1,075, 954 and 518 with it.
A gateway already asks the twin once a publisher has missed a probe, which a stopped one does within 70 ms of the hedge. The patch adds only the publisher that is late and still answers probes, which this scenario seldom has.

Both the client and the gateway read from the twin while their own region lacks the twin's events and the twin lacks nothing. A cut looks the same from inside, so a probe in the background tells the two apart, and no read waits for it.
Spending the hedges' budget on that would have delayed a tenth of all reads in a cut. `twinsurge edge` and the Python client name their region, and so take no such detour.

In `kill-region` on 2 × 3, the east was dead for 30 s and drained within seconds of its return. In the last 10 s that had any, partial reads fell from 1,445 to 549 by the Go client, and from 1,362 to 585 and 625 to 321 over HTTP.
Partial multipliers can't be helped. In a fourth pair they rose from 351 to 585, and wide reads' p99 from 0.07 s to 3.1, but there the east's watermark began to move 5 s later. In the first pair that p99 rose from 0.6 s to 1.6, for no cause that was found.
A drain of tens of seconds, which this is meant for, was not run.

## What grew with the region

| at one node, in a region of 500 | before | now |
|---|---|---|
| Polls of log 0's leader by nodes without a feed | 640 messages a second, by the formula. 11 were counted on 2 × 16 | None until the register changes. The nodes ask by way of the caps' relays, five to a relay. On 2 × 16, with three logs, the busiest node's probes rose from 72 a second to 82 |
| Calls for warrants, at a node that streams every range | 7,200 a second, in a test on a made-up clock | 1,000. A line then waits up to 360 ms for its round. With 50 holders or fewer nothing changes |
| Reports to the planner | 333 a second | The same. `planner.Pace` already holds them there at any size, and fewer would slow the detection of a dead node |

A holder's calls for warrants still grow with the nodes that stream its ranges. Passing them through the logs' replicas, as reports of progress are, would bound that too. It was not built.
The limit of 64 logs also stands. By estimate it allows 64M events a second.
