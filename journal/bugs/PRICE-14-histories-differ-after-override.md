# PRICE-14: The regions' price histories differ after `region abandon`

**Open.** Found at 03d6772.

**How it shows.** An override loses entries with prices but no events, which had not crossed the link, while the range's replicas survive. Their history keeps those publications, and the twin never gets them. Status asks for no rebuild. The difference ends when they expire.

**Cause.** A loss of prices is noticed only if the twin has them, and the digests don't cover the history.

**Tried.** Nothing yet.

**To try.** Put each range's count of steps in the digest, so that status reports it. A rebuild would then drop those publications.

**Shown by** `TestHistoriesAgreeAfterAnOverrideOrStatusSaysSo` in internal/harness/sim.
