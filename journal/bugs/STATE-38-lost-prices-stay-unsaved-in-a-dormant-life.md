# STATE-38: a restart before the rebuild lost prices that only the ranges held

**How it showed.** In a script. A price climbed in a cut, `region abandon` lost the climb before the next checkpoint, and the range's nodes restarted half a minute later.
The history had listed four publications, and then listed one. They lay in the declared gap, but a rebuild is meant to keep what a range holds.

**Cause.** Since [STATE-35](STATE-35-a-dormant-life-spoils-checkpoints.md), a range that follows a dormant life was not saved at all, for however long the rebuild took to come.

**The first fix** cut a range just before the first frame of a dormant life, and held that cut for the next round, up to 15 s later.
It saved nothing if that write failed, if a checkpoint was being written at the override, if the range had last read a log without a leader, or if another log was dormant already.

**Fix.** Prices no longer wait for the windows. While those can't be saved, each round stores the present prices beside the last checkpoint's windows and positions, and `Position.Foreseen` says how far they go.
A holder's early step had needed that already, so a replay passes over them, and a log of another history refuses them. A round also begins at once when a log goes on without entries that a range has read. The held cut is gone.

| instead | why not |
|---|---|
| Save the dormant life if the range holds lost prices | That is STATE-35 again, and risks a range's totals for a few prices |
| Stop reading until the range is saved | A full disk would stop it for good, and the rebuild with it |
| Add them as returned pages | A page has no place in a log, so a restore could not refuse it |
| Write each step to the range's disk as it comes | A second log for every range, against the loss of a majority of disks and of both replicas' memory together |

**What no checkpoint can do.** A price is only in the log and in memory until the next round. If the log's disks and the replicas go within that time, it was only on disks that were lost, as promise 8 allows.
If one replica alone kept it, a move of that replica before the rebuild drops it too. A draft of the second test, whose restart came before the log's first new entry, showed both.
`TestPricesThatNoDiskKeptAreInADeclaredGap` shows that no replica's watermark passes such a price before its gap is declared. But only scans gave the gap: a cell's list lacked the price, and `at_ms` gave the one before, both as final. They now name it too.
To call them `partial` would have had clients wait for what never comes.

**A move now waits** (`planner/ranges.go`), since a rebuild recalls prices from listed replicas alone. At first it waited only if none but outgoing replicas reported that they had strayed.
That still dropped one that was down, had yet to learn of the override, had been cleared, or stood beside another that strayed less far.
So it keeps any that has strayed, and all of them while the range's log is dormant or lacks prices. The cost is that the removal of a running node waits as long. A node that is down can still be removed.
`TestAMoveKeepsTheLastReplicaThatHasReadLostEntries` shows it in the planner alone, and three of its cases fail under the first rule.

**No fix exists** for the restart, which is among [the assumptions](../../docs/guarantees.md#disks-and-machines). To survive it needs each step on a range's disk before it is given out, which was not built. It would put a second sync before every price, and the same loss would follow if that disk were abandoned too.
`TestPricesThatWereGivenJustBeforeAnOverrideStayInTheHistoryIfOneProcessHasThem` shows that one surviving process is enough.

**Tests.** `TestPricesThatOnlyRangesHoldOutlastARestartBeforeTheRebuild` and `TestPricesThatOnlyRangesHoldAreSavedAsSoonAsTheLogGoesOnWithoutThem` in internal/harness/sim.
