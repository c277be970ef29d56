# REC-23: Logs that ran ahead in both regions refuse until their time has come

**Open.** Found by a reading of the project's record. It is what [LOG-5](LOG-5-clocks-ahead-at-start.md) left.

**How it shows.** Both regions start an hour ahead, and a time service with that error confirms the leap. Once the clocks are right, both refuse everything for the hour. No answer is wrong.

**Cause.** Commit time never goes back, and neither region is sound to rebuild from.

**Looked at, and not built.**

| way | why not |
|---|---|
| Take no leap without an event or an operator | That was LOG-5's first version. An idle cluster, or one behind a load balancer, then stays down after every long outage. It doesn't help if the senders share the error |
| Take no word from the kernel | The hold ends after 2.5 minutes all the same, and every true outage would pay it |
| Begin a life at an earlier commit time | The only whole fix. A position would become a life and a time, in watermarks, cursors, checkpoints, identities and the history. That changes stored formats and the public API |

**Shown by** `TestBothRegionsThatRanAheadTakeEventsOnceTheClocksAreRight`.
