# LOG-30: A wrong step back that looks like a correction stops service

**Fixed.** It came with the fix of [LOG-5](LOG-5-clocks-ahead-at-start.md), which was a wrong price and so the worse bug. The check against the promises found it.

**How it showed.** A cluster has been down for 30 s. Later, while nothing is sent, every clock steps back 25 s for 15 s. Both regions give no reads and no prices until the clocks are right, and status says why.
A step is promised to cost only freshness (P23), and cd4a5653 served throughout. No answer is wrong, and events get `unavailable`.

**Cause.** The nodes follow a step back at once if it only undoes a leap of their logs, or if the only senders have the new time. They are then behind their logs.

**What was done first.** They return as soon as their machines do, where they first waited for minutes. One live sender that keeps the old time prevents it.

**Why it seemed to have no fix.** In one run the cluster was down for an hour, and its clocks are now wrongly set back by an hour. In the other it restarted at once with its clocks an hour ahead, and they are now put right.
With no sender, every disk, clock and message is the same in both. The first must go on by the old time. In the second that priced a crowd of a minute ago at 1.0, and called the answer whole.

**Fix.** Such prices have since become `partial`, so both runs can keep the old time, and the nodes no longer remember leaps. With no sender, they follow a step back only if no log has passed the new time.
Senders speak for the new time only if their youngest event is as near to it from above as it had to be from below. Before, anything up to half way would do.

**Cost.** An idle cluster that did run ahead keeps the wrong time, with partial prices, until an event comes or for 10 minutes. Its windows end by that time meanwhile, as each read says, where it used to refuse them.

**What is left.** If the youngest events are late by just the length of the step, the run is that of a cluster founded under clocks that were ahead, and now put right. [The guarantees](../../docs/guarantees.md#clocks) assume otherwise.

**Tests.** `TestAWrongStepBackIsNotFollowedThoughTheClusterOnceWasDown` and `TestAStepBackIsFollowedAtOnceIfItLooksLikeACorrection` in internal/platform/clock.
