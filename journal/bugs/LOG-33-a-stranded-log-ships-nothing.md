# LOG-33: a stranded log shipped nothing, so its rebuild never began

**How it showed.** In the simulator's seed 2384 at 28737135, with "disk from before an override" forced. An override took a log of the west back past what the east had trimmed, and two seconds later that log had another unanimous election.
Status asked for a rebuild, but the west never drained: the east merged nothing more of that log.

**Cause.** A leader that had told its position to a twin in doubt dropped the shipments of any other history. It counted on their sender to hear nothing, and probe.
But a leader that has had no shipment yet sends receipts unasked, for as long as it isn't linked, and it never is to a stranded twin. Those linked the west's second leader before it had probed, and kept it linked.

**Fix.** The tickets of [JUDGE-2](JUDGE-2-prices-after-an-override-with-a-slow-clock.md) have replaced that rule. Any receipt has the ticket that is needed, and a log in doubt probes until its own probe is answered.
Tickets have since gone too: a stranded log is refused, and hands its events over as salvage, which needs no link between two particular leaders.

**Cost.** None was seen.

**Test.** `TestAStrandedLogHandsItsEventsOverAfterASecondElection` in internal/log/shard.
