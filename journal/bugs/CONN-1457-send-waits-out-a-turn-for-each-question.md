# CONN-1457: `send` waits out its own region's turn for every question

**Found** by the check of OP-901's fix.

**How it shows.** Two of the east's three nodes are paused, and the west is well. A plain file of 20 rows takes 92 to 95 s (263c8dce: 39 to 51 s; 503877a2: over 100 s; no fault: 1 s).
With the two killed it takes 72 s, against 26 s. A file with an identity is refused after 43 to 59 s.

**Cause.** Each `ListBatchesAt` begins a new backoff at the client's own region (client/failover.go), and `agree` asks its questions one after another.

**Fix.** Once a list or a reservation has waited out the own region's turn, those for the same log begin with the twin for 5 s (`askLog`). The plain file then took 12 to 13 s in four runs, and 46 s in one on a stalled disk.
A file with an identity is still refused while a region is down, unless `--without-other-region` is given: that is [CONN-606's cost](CONN-606-a-file-gains-an-identity-in-a-cut.md).

Sharing the writes' fallback was rejected. Only a write's probe ends that, so a sender without events would never come home.

**Cost.** For up to 5 s after a region is back, its clients' lists still go to the twin. A longer chain waits for the own region again after every 5 s.

**Test.** `TestAChainOfQuestionsWaitsOutTheOwnRegionOnce`, whose 20 questions took 101 s without the fix.
