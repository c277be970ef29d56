# NEW-6: After a step of the clocks, old answers were not partial

**Fixed.**

**How it showed.** Under load, the machine's clock stepped 13 s forward against its uptime, as after a pause of a virtual machine. Reads then said `partial: false` with a watermark 13.5 s old.

**Cause.** A node keeps its old time for 5 s or more after a step, since commit time can't follow it back. It judged `partial` by that time too.

**Fix.** `clock.Steady.Latest` is the latest of the node's time, its machine's clock, read afresh, and the middle clock of each region. Cells, multipliers, streams, a history with no end and `status` are judged by it.
The time before a correction is left out, though an event of that time is still only refused for now. No clock tells it any more, and a log that had followed it refuses reads anyway.

**Cost.** A node whose machine is 2 s or more ahead gives partial answers until that is put right, and so does a region whose twin's clocks are. To let peers outvote the machine would not do: after a pause, their last readings are as old as the node's own time.

**A step that the senders refute is not followed.** When both regions stepped 20 s ahead, the nodes followed after 5 s. The leap was then in doubt, so a price above a new cap was refused, and once the step was undone nothing was served for 18 s.
Now they keep their time while events bear it and none bears the new, for up to 10 minutes. Answers are partial meanwhile, as above.

**Tests.** `TestAStepForwardIsFollowedUnlessTheSendersKeepTheOldTime` in platform/clock, `TestAnswersArePartialUntilAStepOfTheClocksIsFollowed` on real processes, `TestANodeThatDoubtsItsClockCallsEveryKindOfAnswerPartialByTheLaterTime` in the gateway, and `TestLatestGoesByAStepThatHasYetToBeFollowed` in platform/clock.
