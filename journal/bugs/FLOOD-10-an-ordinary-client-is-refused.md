# FLOOD-10: An ordinary client's reads are refused beside a greedy one

**Open.**

**How it shows.** The fault `greedy` of test/outside, on nodes that share their CPUs with other work. It was [first seen](../runs/promises-eighth.md#what-broke) beside four other clusters.
With six nodes and both clients on two CPUs, 245 of the ordinary client's requests were refused, watermarks reached 7.9 s, and its acks paused for 8.7. On one CPU, at a fifth of the rate, 287 were.

**Cause.** The first refusals of both runs came from `spoiledByOverload` in internal/gateway, which refuses a read whose watermark passed 2 s while it waited. That rule doesn't ask whose read it is.
The rest of the refusals were not sorted. Why the greedy client's work makes the ranges lag so far was not traced; it sends bodies of 50,000 events, and reads past windows.

**Tried.** Nothing. Sparing modest clients would turn those refusals into partial answers, and leave the lag.

**Shown by** `BenchmarkUnderLoadOnlyAGreedyClientIsRefused` in test.

**At version 6** `read_floods` in test/promises shows it with six nodes on one core, where new connections also wait behind the flood's. [The figures](../runs/second-checks-of-version-6.md#the-verdicts) are somewhat worse than 9e3ba8e0's.
