# Checks of version 5's first fixes

Each check ran real processes on shared cores, apart from the writing of the code. Each find repeated, and has its file in [bugs/](../bugs/README.md) or its line in [the known issues](../../docs/known-issues.md).

| check | at | finds | still open |
|---|---|---|---|
| [The record against the promises](promises-tenth.md) | 43efeeb6 | PROM-201 to 204 | PROM-203 |
| Clients and connectors | 43efeeb6 | CONN-201 to 212 | CONN-207, and parts of 204 and 210 |
| The operator's tools | 43efeeb6 | OP-201 to 206 | Parts of 203 and 206 |
| The fixes to calls, tokens, `send` and the Kafka source | ab75acf5 | CONN-301 to 311 | SEC-9's fix was undone for CONN-310 |
| The fixes to the log, and the upgrade | 302a14a1 | LOG-301 to 303 | |
| The fixes to orders | 241b29aa | ORD-301 to 307 | ORD-303, and parts of 304 and 305 |
| The fixes to prices, streams, readings and the sink | 30919cd2 | PRICE-301 to 306 | |
| The fixes to restores | 1d83306c | OP-301 to 305 | OP-301, 302 and 304 |
| The second fixes to orders and connectors | 74df196d | ORD-401 to 405 | ORD-405 |

Every check of a fix found bugs that the fix had caused. **No such check has seen** the fixes of LOG-301 to 303, PRICE-301 to 306, OP-303, OP-305, ORD-401 to 404, PROM-201, PROM-204, PRICE-108 or the console. Those of JUDGE-14, CI-101, LOG-52, STATE-101, STATE-102, OP-101, OP-102 and REV-102 were only read.

## A run of CI beside other work

.ci/run ran once during the fixes, under a load average of up to 380. It found a lint error, a broken link, a circle of folders, a fuzzer's case in `FuzzProtobuf`, a hang of the Go client, and a planted bug that its script no longer reached. All are mended.
Six tests on real processes failed on time. Four passed when next run. `TestARollingRestartHandsEverythingOver` and `TestATargetInCELADeadbandAndSmoothingSteerPrices` failed again on crowded cores, and passed on eight.
There, under the race detector, a node took 9.5 to 10.8 s to hand over, of 15 allowed. 263c8dce took 8.0 to 11.1 s, so that margin is as thin as it was.

`TestADeadNodesAddressGoesToAnotherClusterAndThenToTheOtherRegion` was one of those four, and failed again in the next whole run under the race detector, as its only failure. Load was the wrong guess.
The test sent its riders by a plain call to any address of the east, so one time in three the other cluster took them, and the sink had no price to write. They now go to a live node. The assertions are the same.

## Seeds

10,000 fresh seeds passed at dd54a9d1: 2,500 each from 31000000, 531000000, 1031000000 and 1531000000. Six older seeds [failed when last run](../bugs.md#found-just-after-263c8dce), before most of the fixes.

## What the fixes cost

263c8dce and dd54a9d1 ran in turn on a virtual EPYC with 32 cores, with both ways in at once, on 16 cores each. Every recount was right.

    bin/twinsurge bench --via go|http --scale 0.25 --fill 5s --settle 5s --duration 20s

| | way in | 263c8dce | dd54a9d1 |
|---|---|---|---|
| CPU-seconds that the host withheld | | 313, 24, 13 | 236, 225, 21 |
| Thousands of events per CPU-second | Go | 168, 225, 220 | 169, 167, 201 |
| | HTTP | 84, 100, 100 | 73, 81, 88 |
| Ack p99, ms | Go | 75, 62, 61 | 362, 109, 62 |
| | HTTP | 120, 63, 64 | 435, 137, 65 |
| Read p99, ms | Go | 19, 11, 11 | 36, 25, 11 |
| | HTTP | 78, 11, 12 | 285, 80, 14 |
| Memory, GB | Go | 2.7, 2.8, 2.8 | 3.2, 2.9, 2.9 |
| | HTTP | 3.3, 3.3, 3.3 | 6.5, 3.4, 3.4 |
| Disk, GB | Go | 1.4, 1.2, 1.2 | 1.5, 1.2, 1.2 |
| | HTTP | 1.6, 1.2, 1.2 | 1.5, 1.5, 1.5 |

Only the third pair was quiet on both sides. In it the fixes cost 9% of the events per CPU-second by the Go client, and 12% by HTTP. The Go senders vouch for their sources, so digests don't explain the 9%, which was not traced. Nor was the 6.5 GB. Streams were not timed.
