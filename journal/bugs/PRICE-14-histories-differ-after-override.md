# PRICE-14: The regions' price histories differ after `region abandon`

**How it showed.** An override loses entries with prices but no events, which had not crossed the link, while the range's replicas survive. Their history keeps those publications, and the twin never gets them. Status asks for no rebuild. The difference ends when they expire.

**Cause.** A loss of prices is noticed only if the twin has them, and the digests don't cover the history.

**Fix.** At the first step after an override, each replica tells the log the commit time of its last one before. If the log has no such entry, it records a loss of prices. Status then asks for a rebuild, and [the history is read from the twin](PROM-5-history-skips-a-hole.md) meanwhile, so both regions give the same.
That needs no change to the digests, which would have had to agree on expiry and on which steps fall before a mark.

**Cost.** A new message, from cluster version 3 on, which is repeated until the log answers. The publications in question are in no log, and the rebuild drops them, as `region abandon` allows. Checkpoints keep the question meanwhile: see [OVER-3](OVER-3-strayed-range-trusted-too-soon.md).

**Test.** `TestHistoriesAgreeAfterAnOverrideOrStatusSaysSo` in internal/harness/sim.
