# LOG-3: events taken after an override in a cut, with a slow clock, never reached the twin

**Open.** No event is lost any more. What is left is a watermark that doesn't cover such an acknowledgement, which has no fix.

**How it showed.** A replica that was behind went on alone during a cut, with a clock 45 s slow. Of 15 acknowledged events, 5 counted after the heal and the rebuild.

**Cause.** Its entries had commit times that the twin had already passed, and the log shipped only from the twin's position.

**Fix and cost.** Those of [LOG-4](LOG-4-older-history-returns.md).

**What is left.** Watermarks that were given out before the override, and the twin's until the heal, are past such an ack's `commit_ms` and lack its events. `TestAnOverrideInACutCommitsPastEveryWatermark` shows it.

One script also shows the twin's watermark moving on without them just after the heal, which may have a fix: see [JUDGE-2](JUDGE-2-prices-after-an-override-with-a-slow-clock.md).

**Why it has no fix.** In one run the other replicas died just after the survivor did, and its clock is right. In the other they ran for an hour more, and its clock is an hour slow. Its disk, its clock and the silence are the same in both.
The first must take events on the operator's word, also in a cut, and any commit time that it gives them is behind a watermark of some run like the second.

**Tests.** `TestEventsTakenAfterAnOverrideInACutReachTheTwin` in `internal/log/shard`, and `TestEventsAcknowledgedAfterAnOverrideInACutAreKept` in the simulator.
