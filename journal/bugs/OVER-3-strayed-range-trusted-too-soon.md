# OVER-3. A range that had read lost entries was trusted again too soon

**Open.** Four ways are fixed, and two are left.

**How it showed.** Simulator seeds thick with overrides and resends, with four to seven nodes and a late rebuild, failed about 3 times in 1,400. Reads counted an event twice under fresh watermarks,
or a history lacked publications before its watermark. Scripts then showed four ways, all in the fix of [OVER-1](OVER-1-known-loss-served-whole.md).

| cause | fix | test, in internal/harness/sim |
|---|---|---|
| A copy that had strayed was cleared once the regions had been *compared* without a difference. But copies that differ only in what both regions took prove nothing while senders give events to both, and a strayed copy that passed over an echo differs in just that. | The verdict has a new field, `equal_ms`, and only that clears a copy. | `TestAStrayedRangeIsNotClearedByAComparisonThatProvedNothing` |
| It was cleared by a comparison of other copies, made while it was stopped or behind. | The mark moves up to the present whenever the copy has been away. | `TestAStrayedRangeIsNotClearedByAComparisonThatItMissed` |
| Its watermarks were held where the *log* is intact. After a second override that undoes the first, the copy left that history earlier. | Its watermarks are 1. | `TestARangeThatFollowedAnotherHistoryIsNotVouchedForByThisOne` |
| In that case it may lack only prices, which no digest covers. If the first override was in a cut, the twin knows of no loss either. | It reports the lost entry that it stood at, as in [PRICE-14](PRICE-14-histories-differ-after-override.md), so status asks for a rebuild. It is not cleared meanwhile. | `TestARangeThatMissedPricesInAnotherHistoryIsNotClearedByItsCounts` |

**Cost.** `equal_ms` is written from cluster version 3 on, and a checkpoint's positions have one more field, which an older node passes over. A price from a strayed copy has a watermark of 1.

**What is left.**

- A copy that has strayed, harmfully or not, refuses its counts for as long as senders give events to both regions across every mark, and status says nothing of it.
  Meanwhile a move of that range away from a sound copy waits, since the sound one keeps the lease. `TestStatusReportsARangeThatRefusesItsCounts` shows the first.
- In the last row, the entry that the copy reports is held in memory. If it restarts after its next checkpoint and before the rebuild, its counts clear it, and its history lacks publications before its watermark:
  `TestARangeThatMissedPricesRemembersThatThroughARestart`. Its region still reads the history from the twin while it can reach it, unless no leader had heard the copy yet.
  The report of [PRICE-14](PRICE-14-histories-differ-after-override.md) is held in memory too, and a restart before any leader has heard it leaves the histories different in silence. That has no test of its own.

**Tried.** Nothing yet for these two.

**To try.** Have a copy report that it has strayed, so that status can ask for a rebuild. Keep both reports in the checkpoint.
