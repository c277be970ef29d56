# LOG-13: a region that had forgotten an override vouched for its events until it heard the twin

Found by the simulator, in one of 1,500 seeds that were heavy with overrides.

**How it showed.** A node went on alone and acknowledged events. Its disk went back, and the abandoned nodes returned while the twin was down. Their own region's watermark passed those events, and reads lacked them.
A region on a backup, or on [its disks from before a rebuild](PROM-6-old-disks-acknowledge.md), did the same, even with the link up.

**Cause.** No disk of the region knows of the override any more. To each replica this is a plain restart in a cut.

**Fix.** Nothing in the region can tell the two apart, so both are treated alike. After every restart of all its replicas the log is `unheard`, and the ranges hold the watermarks of their counts where the twin last confirmed the log, as after an override.
That ends when the twin says what it has. A loss is then known, as in [LOG-4](LOG-4-older-history-returns.md), and status asks for a rebuild.

**Cost.** After such a restart in a cut, the region's own entry in `watermarks` stands still until the twin is heard or rebuilt. Reads show new events as ever, but a sender can't prove by that entry that its own are in.
Nor can a node tell by it which replica is fresh, so every read asks both.
`watermark_ms` and `partial` were held by the twin's entry already. One field in `Pairing`, from cluster version 3, and one in the feed's `Integrity`.

Nodes that were abandoned while they ran, as in a partition, hold nothing: the operator's word was false, and they may never have stopped.
The history of prices was at first not held: see [LOG-23](LOG-23-old-disks-vouch-for-the-history.md).

**Tests.** `TestNoWatermarkPassesWhatAForgottenOverrideAcknowledged` and `TestARegionThatRestartsVouchesForItsEventsOnceItHearsTheTwin` in `internal/log/shard`.
