# USER-105: Quotes in plain text swallowed rows

**Found** by the check that followed the guides as a user.

**How it showed.** 60 of 100 rows were gone.

**Cause.** Nothing doubted a quoted field that held whole rows.

**Fix.** Such a file is refused until quotes is set.

**Cost.** None.

**Test.** `TestWhatIsAmbiguousIsRefusedWithTheSettingThatSettlesIt`.
