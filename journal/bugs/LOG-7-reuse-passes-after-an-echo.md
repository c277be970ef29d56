# LOG-7: A reused identity with the same bounds passes after an echo

**How it showed.** Both regions take the same events, in different batches. A sender then sends other content under the same bounds as its first batch. That is acknowledged as duplicates, where `identity_reused` is promised.

**Cause.** In `Sift` of internal/log/dedupe, a record that is only partly covered, and so is judged by its times alone, outranks a whole one whose digest differs.

**Fix.** A digest now outranks times. In a log that has had a clash, it does so only where the span may have the bounds of that record's batch, which is where a refusal is promised. A wider span may be the other version, resent, and is judged as at 03d6772. Nothing stored has changed.

**Cost.** One request changes its answer. After a clash, the twin's version is resent in a batch that is only a part of the twin's, and has the bounds of ours, or of several of ours in a row. It gets `identity_reused`, where it was a duplicate.
That is true of it, it is the answer that it got before the heal, and its events go on counting. Either batch is a duplicate in its own bounds, so no plain retry meets this.

The records can't tell that request from a third version, which is owed the refusal and would otherwise be dropped in silence. Marking the records of a clash would not help, since both requests meet the same records.
It would take digests of both versions, cut at each other's bounds, for senders that have already broken the one rule of identities.
So no promise breaks: that every resend is acknowledged assumes one event to an identity, and this refusal loses nothing.

**Tests.** `TestAReuseWithTheSameBoundsIsRefusedAfterAnEcho`, `TestAReuseAfterAnEchoIsRefusedThoughOtherEventsHaveClashed`, `TestAReuseOfABatchThatWasPartlyKnownIsRefusedAfterAClash` and `TestEitherSideOfAClashCanBeResentAndNoOtherContentPassesInItsBounds` in internal/log/shard.
