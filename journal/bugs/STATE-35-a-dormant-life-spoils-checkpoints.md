# STATE-35: a life that was never admitted cost a range its checkpoints

**How it showed.** Simulator seed 8002760, at 8fddc4a9. After an abandon, the survivor's life stayed dormant. Its ranges followed it, and saved checkpoints at its positions over all three copies.
The survivor was then destroyed, the abandoned pair went on, and their log went on from no checkpoint. No answer was wrong. [STATE-36](STATE-36-a-lost-range-beside-a-dead-holder.md) then kept the range down for good.

**Cause.** [STATE-15](STATE-15-later-disk-before-a-restored-log-runs.md) keeps a range from saving what a log without a leader gives it. Since [lives](../lives.md), a log with a leader may be replaced too.

**Fix.** A range that last read some log in a dormant or refused life is not saved. If that log's next history doesn't go on from the range, the range starts again from its checkpoint, which is not blamed.
So an override that undoes a dormant one no longer needs a rebuild either.

| instead | why not |
|---|---|
| Save the position at which the life began, as its entries are empty | Its election also commits the survivor's uncommitted entries, which have events |
| Call its frames `Dated` | At the limit of unsaved events such a range stops reading the other logs, or reloads without end. A log may be dormant for a whole cut, and must serve reads meanwhile |
| Have a keeper refuse such copies | It would rest the range on one disk, and a keeper copies from a replica that seems sound |

**Cost.** Checkpoints age while a log is dormant, so the removal of a running node may wait, and the region's other logs are trimmed late.
The fix also kept prices that the log had lost in memory alone: see [STATE-38](STATE-38-lost-prices-stay-unsaved-in-a-dormant-life.md).

**What is left.** A node whose unsaved events pass a third of their limit saves all the same, and so does any node after `region resume`. If that life is then replaced, status asks for a rebuild: [STATE-1701](STATE-1701-a-saved-dormant-life-needs-a-rebuild.md).

**Tests.** `TestALifeThatWasNeverAdmittedCostsNoRangeItsCheckpoints` and `TestARangeThatMissedPricesInADormantLifeReadsThemAfterAll` in internal/harness/sim,
and `TestARangeThatFollowsADormantLogIsSavedOnlyForWantOfMemory` in internal/state/replica.
Three scripts of [OVER-3](OVER-3-strayed-range-trusted-too-soon.md) had a range stray from a dormant life, which now mends by itself. They now start that replica short of memory, so that it saves the life.
One also resumes the second life. Each still fails with its safeguard taken out.
