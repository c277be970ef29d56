# USER-106: A condition skipped 2.000 for 2

**Found** by the check that followed the guides as a user.

**How it showed.** Records were skipped in silence.

**Cause.** An ambiguous number was compared as text.

**Fix.** A value that may be a listed number doesn't fit. To match it would have made the version 1.10 into 1.1.

**Cost.** Such versions need quotes.

**Test.** `TestWhatIsAmbiguousIsRefusedWithTheSettingThatSettlesIt`.

**A second trigger**, from a review of the fix: under an `identity`, `7` and `7.000` were two trips, as were `7.5` and `7.50`. Such a record now doesn't fit, unless the identity has `as_written: true`.
To respell it was rejected: events are stored under those names, and in an upgrade or a cut the two releases would make two events of one record.
The cost is that a sound stream with such IDs makes dead letters until it has the setting. Tests: `TestANumberNeverHasTwoNames` and `TestNoStoredNumberIsRenamed`.
