# CI-401: A bug planted in an added log was caught only by luck

**Found by** a run of .ci/run on 175093a9. `TestAnAddedLogTakesNothingUntilItIsCounted` passed with the plant "an added log takes events before it is counted". It had caught it on d6372445.

**Cause.** The script loses the queries by which an added log asks to be counted. But `Network.Lose` never sees a message within one node. If one node leads both logs, in either region, the log is counted at once and the plant does no harm. It was caught in 12 of 20 seeds, and not in the two that the test runs. No second guard hides it. Which commit changed the course of those two seeds was not traced.

**Fix** (f65defdb). The script also keeps the count from the twin, so the log is never counted in both regions, wherever the leaders are. Every node is then offered an event for that log, and must not take it. The product is unchanged.

**Cost.** None to the product. The test runs the same two seeds.

**Test.** With the plant, 30 of 30 seeds fail with `lost:`. Without it, all 30 pass.
