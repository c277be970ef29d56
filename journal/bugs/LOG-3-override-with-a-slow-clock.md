# LOG-3: events taken after an override in a cut, with a slow clock, never reached the twin

**Open.** No event is lost any more, unless it was within the age limit only by the slow clock. What else is left is a watermark that doesn't cover such an acknowledgement. Neither has a fix.

**How it showed.** A replica that was behind went on alone during a cut, with a clock 45 s slow. Of 15 acknowledged events, 5 counted after the heal and the rebuild.

**Cause.** Its entries had commit times that the twin had already passed, and the log shipped only from the twin's position.

**Fix and cost.** Those of [LOG-4](LOG-4-older-history-returns.md).

The twin's watermark also moved on without them after the heal, as what is logged again crosses behind all the entries of the cut. So did it after an older history's return.
The log now says in its greetings, before it ships anything, which commit times are owed. The twin records that, and a range that has yet to read the last repeat gives a watermark from before the first.
After an override by a slow clock it doesn't wait to be told: it holds the watermark from the first greeting that shows an unsettled override at a commit time that it has passed.
So that watermark can go back, and the twin's answers are partial for that moment. A log that [a rebuild has replaced](PROM-6-old-disks-acknowledge.md) needs no such hold, as it doesn't move the twin's position.

**What is left.** Watermarks that were given out before the override, and the twin's until the heal, are past such an ack's `commit_ms` and lack its events. `TestAnOverrideInACutCommitsPastEveryWatermark` shows it.
The same goes for the watermarks of the history, and [prices](JUDGE-2-prices-after-an-override-with-a-slow-clock.md) that are published before a witness has been heard, as after `region resume`.

**Why it has no fix.** In one run the other replicas died just after the survivor did, and its clock is right. In the other they ran for an hour more, and its clock is an hour slow. Its disk, its clock and the silence are the same in both.
The first must take events and publish on the operator's word, also in a cut, and any commit time that it gives them is behind a watermark of some run like the second.

**Events that were in time only by that clock** are acknowledged, and are left out at the heal if they were over a minute past `--max-age` at the twin's position.
So a clock that is slow by over a minute can lose events that were sent late, and one that is slow by `--max-age` more can lose any that it stamps as fresh.
Status says how many, and the log's files are kept as `*.astray`. `TestEventsThatAreInTimeOnlyByASlowClockReachTheTwin` shows it.

The survivor can't refuse them, by the two runs above. Nor can the twin take them, by those of [LOG-18](LOG-18-disks-away-past-the-age-limit.md): they may be resends of what the other replicas shipped, and it forgot those identities before there was any override to hear of.
To remember them, it would have to forget nothing since the oldest disk that an operator might go on from, which is for ever.

**Tests.** `TestEventsTakenAfterAnOverrideInACutReachTheTwin` and `TestNoWatermarkOfTheTwinMovesOverWhatIsYetToBeShippedAgain` in `internal/log/shard`; `TestEventsAcknowledgedAfterAnOverrideInACutAreKept` and `TestTheTwinsWatermarkWaitsForWhatItPassedOver` in the simulator.
