# ROW-6: Takeovers by both regions in turn can put epochs out of order, if the clocks are wrong

**Open.** Recorded before 03d6772. It has no fix, but for `--after`.

**How it shows.** The west is down, and the east takes over with its clocks an hour ahead. The east dies, the west returns and takes over, and its epochs are lower than the east's were. Both orders were truthful. No epoch is shared.

**Cause.** A takeover's term is the time of day, or the term that the operator gives with `--after`.

**Why no fix exists.** Let both regions be down, with no witness in reach. In one run the east starts, takes over and dies, and then the west does the same. In the other the west goes first.
If clocks may be wrong, let each region's read the same in both runs. Then each has the same disks, clock and order in both, and picks the same term, so the second is the lower in one of them.
Promise 5 wants it higher in both, and `region takeover` must price every zone without hearing the twin, which is what it is for.

Only the operator is there for both. So each takeover prints its term, and the next takes it with `--after`; then no clock matters. The command can't demand that, since the first takeover has nothing to give.
[PRICE-12](PRICE-12-epochs-go-back-with-right-clocks.md) has the case of right clocks.

**A region on an old snapshot** goes by the time of day too, when it passes over the terms that it may have used since: see [PROM-7](PROM-7-old-snapshot-repeats-epochs.md). With clocks that are behind, in a cut, it gives lower epochs than it had.
Start one snapshot twice, with clocks that read the same, and no witness or one that has restarted. It picks the same term both times, and the second must be above all that followed the first. To stay muted would keep an honest restart from resuming.
A witness whose own clock is right could lend it for that count, which would narrow this and has not been tried. `TestARegionOnAnOldSnapshotGivesNoOldEpochThoughItsClocksAreBehind` shows it.

**Shown by** `TestTwoTakeoversAreInOrderWhateverTheClocksRead` in internal/harness/sim. `TestATermThatTheOperatorCarriesOrdersTwoTakeovers` shows the way out.
