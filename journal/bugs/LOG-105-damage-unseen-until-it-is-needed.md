# LOG-105: Damage goes unseen, and the next lost disk loses events

**Found** by a test of unchanged nodes. A bit flipped in one replica's log, and 40 s later in another entry of a second's. Status stayed healthy. The third then lost its disk, and the log stopped without 100 acknowledged events.

**Cause.** Two. A record was checked only when it was read, and nothing read a running log again. And `Open` used nothing after the first damage, so one flip cost every later entry.

**Fix.** Replicas scrub their files and mend them from each other, and status is degraded meanwhile. Sound entries beyond damage are kept, and pooled before an election. [The design](../scrubbing.md) has the options.

**Cost.** Each replica reads up to 4 MiB a second from its disk, past the page cache. Two new messages, and one field of a pledge.

**Tests.** `scrub_test.go` in internal/log/wal and internal/log/quorum. The simulator's `flipped bit` now also spoils sectors, and chaos has `unseen_damage`.
