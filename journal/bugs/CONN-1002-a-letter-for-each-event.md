# CONN-1002: `send` counted a bad record once for each of its events

**Fixed.** Found by a check of the promises on real processes.

**How it showed.** Under two `events`, one bad record was "2 records made no event", and two dead letters. `backtest` had the same code.

**Cause.** Each event's misfit was taken for a record's.

**Fix.** Only a record's first is written and counted.

**Cost.** Its other faults show once that one is mended. A record of which one event doesn't fit and the cluster refuses another still has two letters.

**Test.** `TestARecordWithSeveralEventsIsOneDeadLetter` in internal/connector/trace, which failed without the fix.
