# ROW-6: Takeovers by both regions in turn can put epochs out of order, if the clocks are wrong

**Fixed.** Recorded before 03d6772.

**How it shows.** The west is down, and the east takes over with its clocks an hour ahead. The east dies, the west returns and takes over, and its epochs are lower than the east's were. Both orders were truthful. No epoch is shared.

**Cause.** A takeover's term was the time of day. No rule on a region's own disks and clock can do better: if both regions were down, each sees the same whichever goes first.

**Fix.** Only the operator is there for both. So a region that has been down since it last heard its twin refuses a takeover without `--after`: the term that the last one printed, or 0.
A region that has not been down can't have missed a truthful takeover, and [a fixed stride](../terms.md) clears the rest.

**A region on an old snapshot** used to resume on the witness's word, and passed over its lost terms by its own clock. It is now dormant, and opens only past its twin's time.
If an operator resumes it instead, its epochs are in order only with a right clock, and if no zone term has risen since the copy. [No rule can do without that](../terms.md#what-no-rule-can-do).

**Tests.** `TestTwoTakeoversAreInOrderWhateverTheClocksRead` and `TestARegionOnAnOldSnapshotGivesNoOldEpochThoughItsClocksAreBehind` in internal/harness/sim, and `TestRegionsThatDieInTurnTakeOverInOrder` in test.

**Old disks in a restored cluster** went by counters alone, and now [go by the restores' clock](../restores-and-epochs.md#old-disks-in-a-restored-cluster). The tests are `TestBothRegionsOfARestoredClusterPassTheirEpochsWhenPutBack` and `TestClocksThatSendersContradictPayForNoTerm`.

**Old disks in a cluster that was never restored** stayed lower after quick restarts of both regions, or a takeover just after one. Those add 16 to 64 terms, and the clock one a second.
Now [every cluster is paced](../restores-and-epochs.md#every-cluster-is-paced), which also has the cost.
`TestBothRegionsPassTheEpochsOfQuickRestartsWhenPutBack` failed before. `TestOldDisksPassATakeoverThatCameJustAfterARestartOfBothRegions` fails if the stride is dropped without the pacing,
and `TestARebuildJustAfterARestartOfBothRegionsStopsNoPrice` if orders don't wait.
