# ROW-8: A reused identity after an override counts other events twice, or the regions differ

**Fixed.** A log that has lost a batch which the twin has is refused, and gets the identity back by its rebuild before it takes events. It then refuses another version.

**How it showed.** Three scripts in internal/log/shard, each of which failed at cc033eb.

| cause | fix | test |
|---|---|---|
| An override loses a batch, and the region takes it again with one event changed. The twin has trimmed its copy, and the digest says only that something differs, so it counted all of them again. | It counts again only an event that is sure to be another: one with a time outside the first batch's, or a batch of one. It reports the clash in any case. | `TestAReuseCountsNoUnchangedEventAgainThoughTheTwinHasTrimmedIt` |
| A part of a batch passes for a duplicate whatever its content. If the twin might lack the batch, that content was shipped in its place. | Only what the log stores is shipped. | `TestAChangedResendIsNotShippedInPlaceOfWhatTheTwinPassedOver` |
| Events that the twin had passed over were not logged again if it had taken the same identities itself. It then lacked our version, or the echo. | They go as salvage, and the twin compares them with all of its own. | `TestBothVersionsCountAfterAnOlderHistoryReturns` |

`TestALogThatHasLostABatchAcknowledgesNoOtherVersionOfIt` shows the refusal.

**After a false `region resume`** such a log can still acknowledge a changed event. If its time lies within the first batch's, and the twin has trimmed that batch, the twin drops it.
It reports the clash, and declares that commit time as a gap. The first row's test shows that.

**Why it can do no more.** Take a first batch that differs from the second in its fifth event alone, and another that differs in its sixth. The twin has 32 bits of either, which don't tell which, and the region that lost the batch has nothing.
Whatever the twin does, in one of the runs it drops a changed event or counts an unchanged one twice. The unchanged ones keep the rule that one identity is one event, so they come first.
Only a hash of every event, kept for `--max-age`, would tell, and the identities take 10 bytes for a whole batch.

**Since version 5** that hash is [kept by default](../event-digests.md), so the twin counts exactly the changed events: `TestAChangedEventThatOldDisksAcknowledgeCountsInTheTwin`.
The gap remains for a sender that vouched for its source and reused it, and while the twin's leader is still fetching those digests.

**Cost.** None was recorded.
