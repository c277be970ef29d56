# LOG-13: a region that has forgotten an override vouches for its events until it hears the twin

**Open.** Found by the simulator, in one of 1,500 seeds that were heavy with overrides.

**How it shows.** A node goes on alone and acknowledges events. Its disk goes back, and the abandoned nodes return while the twin is down. Their own region's watermark passes those events, and reads lack them.

**Cause.** No disk of the region knows of the override any more. To each replica this is a plain restart in a cut.

**What was tried.** No change. Nothing in the region can tell the two apart, so the only cure is to hold the watermark after every restart of a whole region until the twin answers. A region that restarts in a cut would then give no fresh read.
Once the twin is heard the loss is known, as in [LOG-4](LOG-4-older-history-returns.md), and status asks for a rebuild.

**Shown by** `TestNoWatermarkPassesWhatAForgottenOverrideAcknowledged` in `internal/log/shard`.
