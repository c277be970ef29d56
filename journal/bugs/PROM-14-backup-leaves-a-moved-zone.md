# PROM-14: A zone that was given to the east has no price during a backup

**Fixed.** Found at 03d6772.

**How it shows.** A zone whose home is the west was moved to the east. The guide is then followed to the letter, and that zone has no price while the east is stopped.

**Cause.** `zone move east` moves the zones whose home is the east, and not all that it owns.

**Fix.** The guide also runs `zone move west --to west`, which brings back those of the west's zones that were moved. The command is unchanged: the runbook relies on `zone move R` naming a home.
The scenario `backup:moved` of test/promises has the guide's commands written out, and so has the new one too.

The runbook's steps for a region that has lost events, and the advice in status, had the same gap and have the same second command.

**Cost.** A zone that was moved by hand must be moved again after a backup, as the east's always had to be.

**Test.** `TestTheBackupGuideMovesEveryZoneOutOfTheEast` in test.
