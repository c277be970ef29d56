# STATE-38: a restart before the rebuild lost prices that only the ranges held

**How it showed.** In a script. A price climbed in a cut, `region abandon` lost the climb before the next checkpoint, and the range's nodes restarted half a minute later.
The history had listed four publications, and then listed one. They lay in the declared gap, but a rebuild is meant to keep what a range holds.

**Cause.** Since [STATE-35](STATE-35-a-dormant-life-spoils-checkpoints.md), a range that follows a dormant life was not saved at all, for however long the rebuild took to come.

**Fix.** A range is cut just before the first frame of a dormant life, and the next round of checkpoints stores that cut. Its positions are in the earlier history, so the abandoned disks still go on from it.

| instead | why not |
|---|---|
| Save the dormant life if the range holds lost prices | That is STATE-35 again, and risks a range's totals for a few prices |
| Stop reading until the range is saved | A full disk would stop it for good, and the rebuild with it |

**What is left.** Such prices are on no surviving disk until that round, at most 15 s later. They stay in memory if that write fails, if a checkpoint that lacks them is still being written at the override,
if the range last read a log without a leader, or if another log was dormant already. A restart of the replicas then loses them, in the gap, as promise 8 allows of what was only on lost disks.

**Test.** `TestPricesThatOnlyRangesHoldOutlastARestartBeforeTheRebuild` in internal/harness/sim. One of its two seeds failed before; in the other, a replica had saved them in time.
