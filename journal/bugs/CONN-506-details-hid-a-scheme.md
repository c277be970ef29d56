# CONN-506: Details hid version 4's scheme

**Found** by a check of the clients and connectors on real processes.

**How it showed.** 40 records of a CSV topic and its mirror counted as 60.

**Cause.** The announced bits were worked out with details that version 4's schemes lack.

**Fix.** They are left out.

**Cost.** None.

**Test.** `TestAMirrorOfWhatVersion4ReadsIsJudgedByThatVersionsClaims`.
