# STATE-48: Dozens of nodes that join three busy ones pause acks and prices

**Open.** No answer is wrong, and nothing is lost.

**How it shows.** From 3 one-core machines to 100, with founders over 90% busy, a multiplier paused for 4.9 s, and acks for 8.4. At c499f8b3 the pause was 15 s. Promise 7 allows 5.
[At c499f8b3](../runs/separate-machines-fourth.md#growth) a cell paused for 15.4 s, and for 4.1 when the founders were half busy.

**Cause.** The founders hold every log and range, and run etcd and the planner. The newcomers' reports and copies fill them within 2 s.

**Tried.** [A window of moves that follows what the founders can spare, and a wait after each join](../large-regions.md#growth-from-three-nodes), which are both in.
[Sparing the founders until the region has settled](../growth.md) is in too. On one machine it took the pause from 19 s to 1.8 as 24 nodes joined. With 45 that machine was short of cores, so the bug stays open.

**Shown by** `BenchmarkUnderLoadDozensOfNewNodesPauseNothingForFiveSeconds` in test. **It has not been run**, as it takes separate machines.
