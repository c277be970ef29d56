# USER-114: A mark for null was a rider's name

**Found** by the check that followed the guides as a user.

**How it showed.** Fifty guests counted as one.

**Cause.** Only an empty field was missing.

**Fix.** The usual marks don't fit until nulls is set.

**Cost.** None.

**Test.** `TestWhatIsAmbiguousIsRefusedWithTheSettingThatSettlesIt`.
