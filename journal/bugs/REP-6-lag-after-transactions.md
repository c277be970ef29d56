# REP-6: The lag stayed above zero after transactions

**Fixed.** Found at 49e901c7.

**How it showed.** After a committed and an aborted transaction it stayed at 502.

**Cause.** The position moved only with records that were delivered.

**Fix.** Transactions' markers move it too. Where it stands still before the end, one fetch shows whether compaction has left anything there.

**Cost.** None measured.

**Shown by** `TestTheKafkaSourceReportsWhatItPassesOverAndWhatIsLeft`.
