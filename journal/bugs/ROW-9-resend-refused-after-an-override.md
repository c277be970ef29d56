# ROW-9: After an override, a resend is refused for its client's share, and counts as accepted

**How it showed.** A client at its share of the identities resends stored events after `region abandon`, and gets `overloaded`. Those that got through were added to `events_accepted` in status.
The same held after any restart of a whole region in a cut.

**Cause.** Such a resend was shipped again, in the pieces in which it came. A client could make 65,536 records of one that way, so they were held to its share.

**Fix.** From cluster version 3 the log itself ships again what the twin has passed over, so a resend is shipped only until that is done. It then ships the stored batch whole, and once.
That costs no more than the batch did, so it is charged and not refused. Status counts only what an entry accepts.

**Cost.** A client that resends all that the twin has not confirmed can hold twice its share until those events expire. It was still refused once no memory for identities was left: [LOG-26](LOG-26-resend-refused-after-a-restart-in-a-cut.md).
After an override at cluster version 2, a part of a batch that has been trimmed is shipped and refused as before.

**Test.** `TestAResendIsAcknowledgedWhateverItsClientHoldsAfterAnOverride` in internal/log/shard.
