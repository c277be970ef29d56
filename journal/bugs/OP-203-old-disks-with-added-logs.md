# OP-203: Old disks with logs that a restore took back stop both rebuilds

- **Found by** the check of operators' tools, on real processes.
- **Showed as** a sound region whose status asked for its own rebuild, and 20 of 40 events that were never taken.
- **Cause.** A region places as many logs as its twin's plan has. Those were empty, so the old ones disowned them. A log that had been added again knew of no rebuild, so it superseded nothing either.
- **Fix.** An added log records the last rebuild of log 0 before its founding, which counts as its own. One that log 0 doesn't count opens alone, if log 0 supersedes its twin and its own twin is from before that rebuild. It then takes the tail, and refills the twin. A first guess was that leaving `total-shards` out would keep the empty logs away; the plan brings them all the same.
- **Cost.** One field in a pairing. The logs stay, though the setting is still the lower one. A log that version 4 added again has no such record: see [OP-302](OP-302-logs-that-version-4-added-again.md).
- **Test.** `TestOldDisksGiveUpTheEventsOfALogThatARestoreTookBack`.
