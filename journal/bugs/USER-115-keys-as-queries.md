# USER-115: Some JSON keys were read as queries

**Found** by the check that followed the guides as a user.

**How it showed.** A condition on @group kept what it should have skipped.

**Cause.** Paths went to gjson unescaped.

**Fix.** A path is names. If the query would have found another scalar, the record doesn't fit.

**Cost.** None.

**Test.** `TestWhatIsAmbiguousIsRefusedWithTheSettingThatSettlesIt`.
