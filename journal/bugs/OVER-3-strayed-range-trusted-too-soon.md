# OVER-3: A range that had read lost entries was trusted again too soon

**How it showed.** Simulator seeds thick with overrides and resends, with four to seven nodes and a late rebuild, failed about 3 times in 1,400. Reads counted an event twice under fresh watermarks,
or a history lacked publications before its watermark. Scripts then showed four ways, all in the fix of [OVER-1](OVER-1-known-loss-served-whole.md).

| cause | fix | test, in internal/harness/sim |
|---|---|---|
| A copy that had strayed was cleared once the regions had been *compared* without a difference. But copies that differ only in what both regions took prove nothing while senders give events to both, and a strayed copy that passed over an echo differs in just that. | The verdict has a new field, `equal_ms`, and only that clears a copy. | `TestAStrayedRangeIsNotClearedByAComparisonThatProvedNothing` |
| It was cleared by a comparison of other copies, made while it was stopped or behind. | The mark moves up to the present whenever the copy has been away. | `TestAStrayedRangeIsNotClearedByAComparisonThatItMissed` |
| Its watermarks were held where the *log* is intact. After a second override that undoes the first, the copy left that history earlier. | Its watermarks are 1. | `TestARangeThatFollowedAnotherHistoryIsNotVouchedForByThisOne` |
| In that case it may lack only prices, which no digest covers. If the first override was in a cut, the twin knows of no loss either. | It reports the lost entry that it stood at, as in [PRICE-14](PRICE-14-histories-differ-after-override.md), so status asks for a rebuild. Meanwhile a comparison clears only its counts. | `TestARangeThatMissedPricesInAnotherHistoryIsNotClearedByItsCounts` |

**Cost.** `equal_ms` is written from cluster version 3 on, and a checkpoint's positions have one more field, which an older node passes over. A price from a strayed copy has a watermark of 1.

**Three more, found in that fix.**

| cause | fix | test |
|---|---|---|
| A strayed copy refused its counts for as long as senders gave events to both regions, and status said nothing. | A copy reports `strayed_ms`. Status names its range, and asks for a rebuild of the overridden region once 15 s of comparisons have not cleared it. | `TestStatusReportsARangeThatRefusesItsCounts` |
| That it may have missed prices was held in memory. After a restart its counts cleared it, and its history lacked publications before its watermark. | That is stored with its position, and only a rebuild ends it. The log takes its word, as it may have trimmed the place. | `TestARangeThatMissedPricesRemembersThatThroughARestart` |
| The report of PRICE-14 was held in memory, and sent for 30 s, heard or not. | It is stored with the board, and sent until the log answers, which it does only once any loss is committed. The log records where the override went on from, so the answer doesn't depend on what it has trimmed. | `TestARangeThatKeptLostPricesReportsThemAfterARestart` |

**Cost.** A field each in a checkpoint's positions, a board, a `Pairing` and a copy's status. After an override, status is degraded until every copy is cleared.
If the twin is rebuilt from a region with a copy that missed prices, status then asks for that region's rebuild too.
