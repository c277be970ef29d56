# The clients and connectors under faults

Every node was its own process, and Kafka was Apache Kafka 4.4. All of a run shared three cores of a busy machine.

## Three brokers and a secured cluster

`TestThreeBrokersAndASecuredClusterThroughFaults` has a source in each region, a sink, and a Python Producer on gRPC streams, over TLS and with tokens of the least scope. By turns 0.5% and 20% of the events are mistimed.
It kills one, two and all three brokers, freezes one, kills and freezes nodes, kills all of east, cuts the link, and restarts connectors meanwhile. The brokers have no TLS in this test; `TestKafka` has that.

| run | result |
|---|---|
| First | Failed. A source that started while its region was down exited: part of [EDGE-15](../bugs/EDGE-15-connectors-exit-at-their-start.md). |
| With that fixed | 55,600 records and 173,000 events from Python. All six nodes gave the recount of the sound ones. The dead letters, and Python's refused events, were the mistimed ones. The topic had all 321 publications, in order. |
| At db26964 | The same, with 68,400 records, 199,000 events and 461 publications. |

That seldom kills a sink with records on their way. A test that does so found [EDGE-16](../bugs/EDGE-16-sink-misses-unreplicated-records.md). An earlier form of it, with the follower frozen and not killed, passed its one run without the fix.

## `send`, after the program of 03d6772

| case | result |
|---|---|
| 200,000 records, a tenth of them dead letters, by the old program and at once by the new one to the other region | 180,000 counted |
| A growing file with dead letters, by the old program, the new one twice, the old and the new | The recount after each |
| The new program in a cut | Stored |
| The new program, and nodes of 03d6772 | A file without dead letters is stored, and one with them refused |

## Tests that had not been seen to fail

With only its fix taken out, `TestASourceThatIsNotUTF8IsRefusedAtOnce` (EDGE-6) ran out of time, and `TestNodeRemoveFailsForANodeOfTheOtherRegion` (EDGE-9) saw the command succeed.

## The first reproductions, at db26964

Each ran once, and passed: the tests that first showed EDGE-1 to EDGE-4, EDGE-6 to EDGE-11 and EDGE-13, unchanged.
So did their counterparts in `test`, with `TestKafka` and both runs of the Python client's tests. Those of EDGE-1, EDGE-3, EDGE-6 and EDGE-13 are in `test/refused_events_test.go`, and run with `TWINSURGE_SLOW=1`.

`TestMistimedEventsCostOnlyThemselvesThroughKillsAndACut` passed: a Go Producer, a Python one and the Kafka source, with mistimed events, through kills and a cut, equal to the recount at all six nodes.
The scenario `kafka` of the check against the promises, which first showed EDGE-15, held in one run.
