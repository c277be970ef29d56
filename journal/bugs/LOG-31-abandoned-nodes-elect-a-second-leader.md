# LOG-31: abandoned nodes that return elect a second leader beside one that they had dropped

**Open.** No fix has been tried.

**How it showed.** In the simulator's seed 770, with the patch of [JUDGE-2](JUDGE-2-prices-after-an-override-with-a-slow-clock.md), which changes its timing. The test shows it without that patch.
The west's logs dropped west-3 while it was down. The other four nodes then stopped, and west-3 went on alone by `region abandon`. The four came back on their own disks and elected a leader within 50 ms.
Each log had two leaders from then on. west-3 was stranded and still acknowledged events, and the rebuild never ended.

**Cause.** Their roster no longer has that node, so their election doesn't wait for it. Once both logs run, neither gives way: see `meet` in internal/log/quorum/rivals.go. If they hear it before they elect, they join its log.

**To try.** An override that the twin has recorded could stop the log that it replaced. Or a unanimous election could wait for every node of the plan, though that costs availability.

**Test.** `TestAbandonedNodesFoundNoSecondLogBesideOneThatTheyHadDropped` in internal/log/quorum.
