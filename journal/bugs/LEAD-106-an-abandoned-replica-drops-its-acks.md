# LEAD-106: An abandoned replica drops what it has acknowledged

**Fixed.** Found at 263c8dce, by a test of earlier leads on real processes.

**How it shows.** Twenty events that a cut-off replica had acknowledged counted nowhere, and status was healthy.

**Cause.** Only a leader could hand events over, and a replica with none gave way all the same.

**Fix.** [Its node resends the files that it sets aside](../handing-over.md).

**Cost.** Each such log is read once, and sent to both regions. Status is degraded meanwhile.

**Test.** `TestEventsStrandedByANodeThatLostItsDiskAreDeclaredAndCanBeFetched`, which has the same cause. The script that first showed it passes.
