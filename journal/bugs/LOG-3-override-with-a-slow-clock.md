# LOG-3: events taken after an override in a cut, with a slow clock, never reached the twin

**How it showed.** A replica that was behind went on alone during a cut, with a clock 45 s slow. Of 15 acknowledged events, 5 counted after the heal and the rebuild.

**Cause.** Its entries had commit times that the twin had already passed, and the log shipped only from the twin's position.

**Fix and cost.** Those of [LOG-4](LOG-4-older-history-returns.md). The twin's watermark is still past such an ack's `commit_ms` before the events get there. Only a refusal of all events until the heal could prevent that.

**Tests.** `TestEventsTakenAfterAnOverrideInACutReachTheTwin` in `internal/log/shard`, and `TestEventsAcknowledgedAfterAnOverrideInACutAreKept` in the simulator.
