# CI-2501: The demo's test starved beside six other clusters

**Found by** a run of .ci/run on fd0a910b. `TestConsoleOfTheDemo` waited three minutes for a restarted east to be healthy, and the console showed "no answer".

**Cause.** Under the race detector the tests gave each cluster 2.1 cores, and the lane was 80% busy on average. The demo has steady traffic and a browser, and needs more than that.
A restarted region on full cores stays behind ([STATE-47](STATE-47-a-busy-region-catches-up-slowly.md), which is open), and its status takes longer than the console's 2.5 s.

| the test, under the race detector | result |
|---|---|
| On four cores | Passed in 108 s. East was healthy 26 s after its restart |
| Two at once on four cores | Both failed before the link showed "connected" |
| On four cores, and from east's restart on two beside a busy loop | Failed at the same line as in CI, with "no answer". Status took 1.7 to 3.8 s |

The failed run's logs were not kept, so the cause is inferred from these.

**Fix.** The test runs by itself. The lane has 19 cores for its seven clusters, and not 15. No wait, assertion or workload changed, and neither did the product.

**Cost.** The lane is about a minute longer.
