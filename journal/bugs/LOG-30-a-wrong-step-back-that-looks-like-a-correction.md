# LOG-30: A wrong step back that looks like a correction stops service

**Fixed** after crashes of the processes alone. After a reboot or a clean stop it is [an assumption](../../docs/guarantees.md#clocks), by the proof below.

It came with the fix of [LOG-5](LOG-5-clocks-ahead-at-start.md), which was a wrong price and so the worse bug. The check against the promises found it.

**How it shows.** A cluster has been down for 30 s. Later, while nothing is sent, every clock steps back 25 s for 15 s. Both regions give no reads and no prices until the clocks are right, and status says why.
A step is promised to cost only freshness (P23), and cd4a5653 served throughout. No answer is wrong, and events get `unavailable`.

**Cause.** The nodes follow a step back at once if it only undoes a leap of their logs, or if the only senders have the new time. They are then behind their logs.

**What was done.** They return as soon as their machines do, where they first waited for minutes. One live sender that keeps the old time prevents it.
So now does any event that has borne the nodes' time since the leap. And senders speak for the new time only if their youngest event is near it, where anything up to half way would do.
The clock is no longer told of a leap that the marks and the machines' uptimes explain: it hears only of one that an entry has in doubt, and of the unexplained part of one that is being held.
A cluster on loopback doubts no leap, so its entry says that it would have (`leap_trusted`).
What is left needs a cluster that has had no event since an outage which some log's leader has no mark of, or whose youngest events are late by just the length of the step.

**What failed.** With no sender, following only if no log has passed the new time. Prices are `partial` meanwhile, but an idle cluster that did run ahead then gave whole windows of a time to come, which `TestBothRegionsThatRanAheadRefuseOnceTheClocksAreRight` forbids.

**Why no system can tell, and so no fix keeps LOG-5's.** In one run the cluster was down for an hour, and its clocks are now wrongly set back by an hour. In the other it restarted at once with its clocks an hour ahead, and they are now put right.
With no sender, every disk, clock and message is the same in both. The first must go on by the old time. In the second that prices a crowd of a minute ago at 1.0, and calls the answer whole.

**Shown by** `TestAWrongStepBackThatLooksLikeACorrectionIsFollowedUntilItIsUndone` in internal/platform/clock, and `TestOnlyAnOutageThatNoMachineSawPassExcusesAStepBack` in internal/log/shard.

**Looked at again, and not built.** To serve as partial after a reboot, in place of refusing. That is the attempt under "What failed": in the run that looks the same, windows end in the future and prices are dated there for good.
`TestAWrongStepBackAfterARebootIsNotFollowed` is marked.
