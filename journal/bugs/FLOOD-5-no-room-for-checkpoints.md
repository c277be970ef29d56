# FLOOD-5: A flood of events leaves no room for checkpoints

**Open.** The fix below covers only a leader whose own node is late. `TestAFloodLeavesRoomForCheckpointsOnOtherNodes` shows the rest.
The cores stay full, so other clients' acks are late too: `BenchmarkUnderLoadAFloodOfEventsLeavesOthersAcksOnTime` in test shows that on real processes.
In its one run their p99 was 0.8 s, and 45 of 1,201 reads were partial, though every node had ranges. So the fix is not enough there either. Builds at idle priority shared the machine.

It is what was left of [ROW-29](ROW-29-start-of-a-flood.md) on real processes.

**How it shows.** `scripts/flood -both -rate 15e6 -duration 15s -v`, with six nodes on two cores. From the flood's third second the ordinary client's acks take about 100 ms.
The flooder's intake then grows for ten seconds, until the cores are full. Acks reach 1 s, and a watermark can pass 2 s. Another run, not followed by the second, had 17% of its reads partial. [The runs](../cheap-refusals.md) have the figures.

**Cause.** The throttle lets a flood grow until the ranges lag, and they don't until no core is idle. Any other work then makes a lag, of which the throttle hears half a second late.
That the work is a round of checkpoints is inferred from its time. The twin's lag adds to the region's own.

**Fix.** A leader's throttle also takes its own node's scheduling delay. On full cores, intake beyond 1.1 times the ordinary rate stops growing at 15 ms, and shrinks beyond that.
In one run of 20 s no read was partial or refused, the oldest watermark was 1.3 s, and the ack p99 285 ms. The test's model gained that delay.

**The cost.** On a machine that a neighbour starves, a sender can't grow past its ordinary rate, or half a megabyte a second for each shard. A leader that hosts no ranges still hears only of the lag.

**Shown by** `TestAFloodLeavesRoomForARoundOfCheckpoints` in internal/log/ingest.
