# PRICE-14: The regions' price histories differ after `region abandon`

**How it showed.** An override loses entries with prices but no events, which had not crossed the link, while the range's replicas survive. Their history keeps those publications, and the twin never gets them. Status asks for no rebuild. The difference ends when they expire.

**Cause.** A loss of prices is noticed only if the twin has them, and the digests don't cover the history.

**Fix.** At the first step after an override, each replica tells the log the commit time of its last one before. If the log has no such entry, it records a loss of prices. Status then asks for a rebuild, and [the history is read from the twin](PROM-5-history-skips-a-hole.md) meanwhile, so both regions give the same.
That needs no change to the digests, which would have had to agree on expiry and on which steps fall before a mark.

**Cost.** A new message, from cluster version 3 on, which is repeated until the log answers. The publications in question are in no log, and the rebuild drops them, as `region abandon` allows. Checkpoints keep the question meanwhile: see [OVER-3](OVER-3-strayed-range-trusted-too-soon.md).

**Test.** `TestHistoriesAgreeAfterAnOverrideOrStatusSaysSo` in internal/harness/sim.

**After a second override.** Seeds 812 and 895 at 8a8279c1: an abandoned node returned with a lost step in its checkpoint, and reported it after the log had been overridden again and trimmed past the place.
The log remembered only its latest override, so it answered that nothing was lost, and that replica's history kept a publication that no other had.
The `Pairing` now keeps the commit times that each earlier override gave up (`given_up`, from cluster version 3), which costs about 20 bytes for each.
An override from before version 3 recorded no such times, so what it gave up is known only until the log is trimmed past it.
`TestPricesThatAnEarlierOverrideLostAreReportedAfterATrim` in internal/harness/sim shows it.
