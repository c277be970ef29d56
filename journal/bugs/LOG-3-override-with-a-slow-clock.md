# LOG-3: events taken after an override in a cut, with a slow clock, never reached the twin

**Open.** No event is lost any more, unless the clock is slow by more than `--max-age` (see [LOG-4](LOG-4-older-history-returns.md)). What else is left is a watermark that doesn't cover such an acknowledgement, which has no fix.

**How it showed.** A replica that was behind went on alone during a cut, with a clock 45 s slow. Of 15 acknowledged events, 5 counted after the heal and the rebuild.

**Cause.** Its entries had commit times that the twin had already passed, and the log shipped only from the twin's position.

**Fix and cost.** Those of [LOG-4](LOG-4-older-history-returns.md).

The twin's watermark also moved on without them after the heal, as what is logged again crosses behind all the entries of the cut. So did it after an older history's return.
The log now says in its greetings, before it ships anything, which commit times are owed. The twin records that, and a range that has yet to read the last repeat gives a watermark from before the first.
So that watermark can go back, and the twin's answers are partial for that moment. A log that [a rebuild has replaced](PROM-6-old-disks-acknowledge.md) needs no such hold, as it doesn't move the twin's position.

**What is left.** Watermarks that were given out before the override, and the twin's until the heal, are past such an ack's `commit_ms` and lack its events. `TestAnOverrideInACutCommitsPastEveryWatermark` shows it.
The same goes for the watermarks of the history, and [prices](JUDGE-2-prices-after-an-override-with-a-slow-clock.md) that are published before a witness has been heard, as after `region resume`.

**Why it has no fix.** In one run the other replicas died just after the survivor did, and its clock is right. In the other they ran for an hour more, and its clock is an hour slow. Its disk, its clock and the silence are the same in both.
The first must take events and publish on the operator's word, also in a cut, and any commit time that it gives them is behind a watermark of some run like the second.

**Tests.** `TestEventsTakenAfterAnOverrideInACutReachTheTwin` and `TestNoWatermarkOfTheTwinMovesOverWhatIsYetToBeShippedAgain` in `internal/log/shard`; `TestEventsAcknowledgedAfterAnOverrideInACutAreKept` and `TestTheTwinsWatermarkWaitsForWhatItPassedOver` in the simulator.
