# A flood of reads on one CPU: no regression in the Go client was found

**The problem.** Nine nodes on one CPU lost most of their intake to nine Go readers, and [single crossed runs](read-limit.md#what-still-fails) pointed at the client's changes since 8a88929d.

## The old client sends no less

A copy of each client counted its calls. These are the nine readers' totals for a second, against the nodes of 496acaca, in one run each.

| client | reads, first second | new connections, first second | refusals, next ten | pings, next ten |
|---|--:|--:|--:|--:|
| 8a88929d | 4,600 | 550 | 700 to 2,300 | 260 to 560 |
| 496acaca | 4,300 | 510 | 1,200 to 1,600 | 590 to 740 |
| 496acaca, patched as below, in a run that held | 3,500 | 480 | 170 to 560 | 20 to 140 |

Only pings have grown, probably because they now keep their connection. They are about 5% of the CPU at most.

## The outcome follows how busy the CPU was before

At 1.07 million events a second and one reader, the CPU was from 45 to 96% busy, as the virtual machine's speed changed. Starred runs had 1.8 million.
Each figure is the intake in the worst 10 s, of a flood of 15 s; the 28% is of 30 s. A dash is a run that didn't hold its one reader.

| busy before the flood | client of 8a88929d | of 496acaca | patched |
|---|--:|--:|--:|
| 45 to 64% | | 101%, 100% | 100%, 99%, 100% |
| 71 to 83% | 80% | 32%, 98%, 71% | 28%, – |
| 85% and more | – | 61%\*, 19%\*, 47%\* | 9%\*, –\*, –\* |

A profile of the onset shows no one cost. Calls went from 12% of the CPU to 21%, and new connections and HTTP took about 10%. The actors' share fell from 28% to 23%, and each node had 9 to 13% of the CPU.
In the run of 28%, logs then changed leaders and passive standbys woke, and intake stayed uneven after the readers had left.
An untested guess: a log's leader needs more than a ninth of the CPU, while the other nodes, less late, go on taking reads.

## A quieter client, not taken

[The patch](patches/quieter-client.patch) has four changes, and tests in simulated time that fail without them. The figures are for one client with 100 reads a second, and a node that refuses each after 400 ms. The changes were measured only together.

| change | before | after |
|---|--:|--:|
| No pings for 500 ms after a refusal for overload | 9.7 pings a second | 1.3 |
| The throttle has one spare call, and not five | 11 calls a second | 3 |
| Multipliers of unknown zones share calls while the node refuses | 19 calls a second | 3 |
| Reads gather for up to 100 ms, and not 10, as answers pile up | 43 calls before the first refusal | at most 20 |

Real nodes showed no gain in intake, and at the higher load all three runs were worse. That may be noise, or the up to 500 ms more for which a sender stays with a stalled node.
The first two runs (100% and 28%) lacked the patch's `priorTaken`. Try it again where a node has its own cores and hundreds of clients, whose pings and spare calls add up.
