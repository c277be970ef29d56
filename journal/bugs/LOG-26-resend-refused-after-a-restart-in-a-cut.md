# LOG-26: After a restart in a cut, a resend was refused for want of room

It was what the fix of [ROW-9](ROW-9-resend-refused-after-an-override.md) left.

**How it showed.** Four clients had filled their shares of the identities in a cut, and the region restarted. They resent what it had stored, and before they were through got `overloaded` (P21).

**Cause.** The twin may have passed over those batches, so the ack of a resend logs its batch again. That takes a second record, and was refused once the store was full.

**Fix.** It is never refused. A batch is logged again at most once until the twin is heard, however it is resent and however often the region restarts, so that needs no limit of its own.

**Cost.** If every client resends everything, the identities can take twice their limit, and so a quarter of the memory, before the twin's own are merged. New events are refused meanwhile, as they were.
If the twin is heard, and the region restarts in another cut before those batches have crossed, a resend may log them once more.

**Test.** `TestEveryResendIsAcknowledgedAfterARestartInACut` in internal/log/shard.
