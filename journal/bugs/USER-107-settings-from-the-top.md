# USER-107: An event dropped some of the top's settings

**Found** by the check that followed the guides as a user.

**How it showed.** Skipped products counted, and 50 riders were one.

**Cause.** Settings were taken whole or not at all.

**Fix.** They are taken one by one. Where that would change an event that version 4 made, the mapping is refused.

**Cost.** None.

**Test.** `TestWhatIsAmbiguousIsRefusedWithTheSettingThatSettlesIt`.
