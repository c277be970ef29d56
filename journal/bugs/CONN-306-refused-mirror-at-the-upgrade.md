# CONN-306: A mirror that version 4 refused ran after the upgrade

**Found** by the check of this version's fixes.

**How it showed.** 40 of 20 later records counted.

**Cause.** Any progress was taken to mean that version 4's check had passed.

**Fix.** The records around its offsets are held against that version's claims, once. Those lapse after --max-age.

**Cost.** Up to 50,000 records of each partition are read twice at the upgrade.

**Test.** `TestAMirrorOfWhatVersion4ReadsIsJudgedByThatVersionsClaims`.
