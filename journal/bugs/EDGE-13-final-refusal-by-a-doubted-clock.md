# EDGE-13: A step of the clocks turned sound records into dead letters

**How it showed.** Every clock stepped five minutes forward. Until the nodes followed, events with the right time were refused as `too_new`, which is final: 19 of 60 Kafka records became dead letters.

**Cause.** The gateway judged ages by the node's filtered time, even while the node knew that its machine said otherwise.

**Fix.** An event is refused for good only if it is also mistimed by every rival time: the machine's own, the middle one of each region's clocks, and the logs' if that is far behind. Otherwise the answer is `unavailable`.
The last two cover a region that starts with wrong clocks ([LOG-5](LOG-5-clocks-ahead-at-start.md)). While the logs are far behind, every time between theirs and the clock counts, and a node that has just started and heard no log calls nothing too old.
So does the time before a step back that the node has followed at once, for 10 minutes.
Once its logs have followed the wrong time, a node has no reason for doubt, and refuses for good.

**Cost.** While a clock is in doubt, a sender that is wrong by as much is told to try again, and is refused only afterwards.

**Tests.** `TestANodeThatDoubtsItsClockRefusesNoSoundEventForGood`, `TestNoEventBetweenTheLogsTimeAndTheClocksIsRefusedForGood`, `TestRivalsAreTheTimesOfTheMachineAndOfARegion`, and on real processes `TestARegionThatStartsWithItsClocksAheadIsHeldByItsTwin`.
