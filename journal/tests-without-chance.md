# Tests that fail only for a reason

**The problem.** A review of the tests at 9e3ba8e0 found checks that could hang, fail by chance, or never fail. One Kafka test had hung CI for 39 minutes, with no log.

## Deadlines

`TestThreeBrokersAndASecuredClusterThroughFaults` defers a wait for its sender. If a step fails while the brokers are down, that sender is inside `ProduceSync`, whose context ends only after the deferred calls. That would explain the hang, but was found by reading, and doesn't say why a step failed. Brokers did share unreserved ports and one cluster ID. Both are mended.

| option | verdict |
|---|---|
| A context on each call | franz-go ignores it for a record that it may have sent |
| Close a client whose records make no progress for three minutes | **Chosen.** It is in the one helper that makes clients |
| A `deadline(t)` in each test | A new test can forget it, and it would count the wait for a turn |
| A watchdog that finds running tests among the goroutines | **Chosen.** After 12 minutes it ends the package with a dump, so the other tests' results are lost too |

## Marks

`known.ByChance` passed whether or not its bug showed. Its checks are now benchmarks, and one test on request, that print each figure beside its limit and fail on a miss. Repeating a script until its bug shows was the other option, but gives no figure. FLOOD-13, STATE-48, ROW-27 and PRICE-36 need separate machines, and have still never run.

`showBug` took any failure that held the right words. A run joins a wrong answer to the failure that ended it, so a mark could hide a wrong count. The pattern must now match the whole failure, and all three seeds run. Two causes that give the very same message still look alike. A control for each mark would tell those apart, and was not built.

## Randomness and real time

Tests draw from `harness/seeded`. Benchmarks stay fresh, and so does the choice of free addresses, which must differ between processes. A package shares one stream, so parallel tests on real processes get the same numbers in a varying order. A stream for each test would have needed a `t` in every helper.

Nineteen of the Go client's tests counted what happened in a given time on real sockets. They now run in made-up time on `harness/memnet`, with the same limits. Tests of the kernel's queues, and the coordinator's tests with etcd's processes, can't use made-up time, and stay on the real clock.

## Three tests that had failed

| test | cause |
|---|---|
| `TestANodeThatCannotCallOutIsNotReady` | [The muted node was the planner](bugs/CI-2601-a-mute-planner-gives-another-reason.md) |
| `TestARollingRestartHandsEverythingOver` | [OP-2101](bugs/OP-2101-a-stopping-node-keeps-its-leases.md), and after its fix a cluster on one core. The test couldn't see [OP-2552](bugs/OP-2552-a-quick-roll-skips-a-handover.md), and now does |
| `TestConsoleOfTheDemo` | [Starved cores under the race detector](bugs/CI-2501-the-demo-starves-beside-other-clusters.md). No other cause was found. On the release build it passed in 56 s on two busy cores. STATE-47, which lies behind it, is open |
