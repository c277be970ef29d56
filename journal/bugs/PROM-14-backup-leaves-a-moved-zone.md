# PROM-14: A zone that was given to the east has no price during a backup

**Open.** Found at 03d6772.

**How it shows.** A zone whose home is the west was moved to the east. The guide is then followed to the letter, and that zone has no price while the east is stopped.

**Cause.** `zone move east` moves the zones whose home is the east, and not all that it owns.

**Tried.** Nothing yet.

**To try.** Have the guide move the west's zones home too.

**Shown by** `TestTheBackupGuideMovesEveryZoneOutOfTheEast` in test. On real processes, the scenario `backup:moved` of test/promises.
