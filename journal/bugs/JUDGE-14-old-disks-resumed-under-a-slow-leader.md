# JUDGE-14: Old disks were resumed under a slow leader

Seed 1013006231 failed as a short read at 6dc3156d. The list of bugs at 263c8dce calls it REC-1.

In a cut, every disk of the west was put back, and the region was resumed. The node that won both logs had a clock 3 s slow.
For 1.6 s the logs acknowledged events at commit times behind the east's watermark for the west, so the east's reads lacked those and listed no gap.
At the heal the logs were refused, the events' commit times were declared as gaps, and the west was rebuilt. With just those acks left out of the reads before the heal, the seed passes every check.

That is what [the guarantees](../../docs/guarantees.md#an-operators-word) say of a resume on old disks with slow clocks. The storm seldom combines the two faults, and the judge has no excuse for the result.

**Cause.** One slow clock was enough. A replica starts from its own node's time, and `Group.Time` takes the other voters' right clocks for a leap until that has stood for a few seconds.

**Fix.** A dormant log carries out no order while its time is held back (`leader.due`). Every voter must record a resume, so the leader has read all their clocks by then. The exception for one slow clock has left the guarantees. With most clocks slow it remains: that is ROW-6.

**Cost.** A resume or a takeover under a slow leader waits up to 2 s more.

**Test.** `TestOldDisksAreNotResumedByOneSlowClock` in internal/harness/sim. Without the fix the log opens 14 s behind the twin's watermark. The seed passes too. A first script, with the clock 10 s slow on disks 15 s old, passed without the fix: the leader saw a leap, and waited for the twin until the hold was over.
