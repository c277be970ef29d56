# USER-104: 130 under %H%M was 13:00

**Found** by the check that followed the guides as a user.

**How it showed.** A time of 01:30 moved by half a day.

**Cause.** The year passed for the run of four digits.

**Fix.** Each run is measured where it stands.

**Cost.** One more strptime for each run.

**Test.** `TestWhatIsAmbiguousIsRefusedWithTheSettingThatSettlesIt`.
