# LOG-33: a stranded log shipped nothing, so its rebuild never began

**How it showed.** In the simulator's seed 2384 at 28737135, with "disk from before an override" forced. An override took a log of the west back past what the east had trimmed, and two seconds later that log had another unanimous election.
Status asked for a rebuild, but the west never drained: the east merged nothing more of that log.

**Cause.** A leader that has told its position to a twin in doubt drops the shipments of any other history (`outdated` in internal/log/shard/ship.go). It counts on their sender to hear nothing, and probe.
But a leader that has had no shipment yet sends receipts unasked, for as long as it isn't linked, and it never is to a stranded twin. Those linked the west's second leader before it had probed, and kept it linked.

**Fix.** No receipt is sent unasked while a doubt has been told the position. That twin has found this leader already, and its next leader probes. No format or message changes.

**Cost.** None was seen.

**Test.** `TestAStrandedLogShipsAfterASecondElection` in internal/log/shard.
