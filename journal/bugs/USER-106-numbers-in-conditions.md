# USER-106: A condition skipped 2.000 for 2

**Found** by the check that followed the guides as a user.

**How it showed.** Records were skipped in silence.

**Cause.** An ambiguous number was compared as text.

**Fix.** A value that may be a listed number doesn't fit. To match it would have made the version 1.10 into 1.1.

**Cost.** Such versions need quotes.

**Test.** `TestWhatIsAmbiguousIsRefusedWithTheSettingThatSettlesIt`.
