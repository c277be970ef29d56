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
