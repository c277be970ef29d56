# FLOOD-5: A flood of events leaves no room for checkpoints

**Open.** It is what is left of [ROW-29](ROW-29-start-of-a-flood.md) on real processes.

**How it shows.** `scripts/flood -both -rate 15e6 -duration 15s -v`, with six nodes on two cores. From the flood's third second the ordinary client's acks take about 100 ms.
The flooder's intake then grows for ten seconds, until the cores are full. Acks reach 1 s, and a watermark can pass 2 s. Another run, not followed by the second, had 17% of its reads partial. [The runs](../cheap-refusals.md) have the figures.

**Cause.** The throttle lets a flood grow until the ranges lag, and they don't until no core is idle. Any other work then makes a lag, of which the throttle hears half a second late.
That the work is a round of checkpoints is inferred from its time. The twin's lag adds to the region's own.

**Not tried.** Stopping a flood's growth while the cores are busy. A node can't tell its own load from a neighbour's, and a large honest sender on a busy machine would never gain its share.

**Shown by** `TestAFloodLeavesRoomForARoundOfCheckpoints` in internal/log/ingest.
