# ROW-8: A reused identity after an override counts other events twice, or the regions differ

**Open.** The unchanged events now count once, and the regions agree. The changed event itself can be dropped, and no fix is known for that.

**How it showed.** Three scripts in internal/log/shard, each of which failed at cc033eb.

| cause | fix | test |
|---|---|---|
| An override loses a batch, and the region takes it again with one event changed. The twin has trimmed its copy, and the digest says only that something differs, so it counted all of them again. | It counts again only an event that is sure to be another: one with a time outside the first batch's, or a batch of one. It reports the clash in any case. | `TestAReuseCountsNoUnchangedEventAgainThoughTheTwinHasTrimmedIt` |
| A part of a batch passes for a duplicate whatever its content. If the twin might lack the batch, that content was shipped in its place. | The stored batch is shipped, read from the log unless a digest shows that the resend is it. | `TestAChangedResendIsNotShippedInPlaceOfWhatTheTwinPassedOver` |
| Events that the twin had passed over were not logged again if it had taken the same identities itself. It then lacked our version, or the echo. | They are logged again, and the twin compares them with all of its own. | `TestBothVersionsCountInBothRegionsAfterAnOlderHistoryReturns` |

**Cost.** A resend of a part of a batch reads an entry of the log, while the twin's position is in doubt.

**What is left.** In the first row, a changed event whose time lies within the first batch's is dropped by the twin, and so by the rebuild, though it was acknowledged. Status reports the clash.
`TestAChangedEventCountsThoughTheTwinHasTrimmedItsFirstVersion` shows it.
If abandoned nodes [go on by themselves](LOG-31-abandoned-nodes-elect-a-second-leader.md), and each side acknowledges its own version of an identity, only the survivor's counts: the other is handed over as a resend, and refused. No fix has been tried for that.
`TestBothVersionsCountOfAnIdentityThatTheTwoSidesAcknowledged` shows it.

**Why.** In the first case, take a first batch that differs from the second in its fifth event alone, and another that differs in its sixth. The twin has 32 bits of either, which don't tell which, and the region that lost the batch has nothing.
Whatever the twin does, in one of the runs it drops a changed event or counts an unchanged one twice. The unchanged ones keep the rule that one identity is one event, so they come first.
The region can't refuse in time either: in a cut it doesn't know what it has lost, and must take resends. Only a hash of every event, kept for `--max-age`, would tell, and the identities take 10 bytes for a whole batch.
A second, weighted digest would find one changed event in a batch, and not two. To keep the twin's log for `--max-age` while a replica of the other region is away is that hash by another name, and would let one dead node fill the disks again, as in [LOAD-1](LOAD-1-dead-node-stops-trimming.md).
