# LOG-3: events taken after an override in a cut, with a slow clock, never reached the twin

**Fixed.** An overridden log acknowledges nothing until the twin admits it, and then only past the twin's time.

**How it showed.** A replica that was behind went on alone during a cut, with a clock 45 s slow. Of 15 acknowledged events, 5 counted after the heal and the rebuild.

**Cause.** Its entries had commit times that the twin had already passed, and the log shipped only from the twin's position.

**The first fix** logged those events again, and held the twin's watermark until they had crossed. Earlier watermarks still lacked them, and events that were in time only by the slow clock were left out.
We held that no fix could exist: the survivor can't tell a slow clock from replicas that died just after it did. That assumed that it must take events unheard.

**What an operator can still do.** `region resume` opens an override in which most voters took part, on the word that their disks are the latest. If they are not, and their clocks are slow too, it commits behind the twin's position.
The twin then refuses it, moves no watermark, and takes its events as salvage. Any that are too old for that are counted in status, and their commit times declared as a gap.

**Tests.** In internal/log/shard, `TestASurvivorWithASlowClockAcknowledgesNothingBehindTheTwinsTime`; and for a false word, `TestEventsTakenAfterAnOverrideInACutReachTheTwin`,
`TestNoWatermarkOfTheTwinMovesOverWhatItHasPassedOver` and `TestEventsThatAreInTimeOnlyByAResumedLogsSlowClockAreDeclared`.
