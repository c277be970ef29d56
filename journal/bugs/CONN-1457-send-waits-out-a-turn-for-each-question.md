# CONN-1457: `send` waits out its own region's turn for every question

**Open.** Found by the check of OP-901's fix.

**How it shows.** Two of the east's three nodes are paused, and the west is well. A plain file of 20 rows takes 92 to 95 s (263c8dce: 39 to 51 s; 503877a2: over 100 s; no fault: 1 s).
With the two killed it takes 72 s, against 26 s. A file with an identity is refused after 43 to 59 s.

**Likely cause.** Each `ListBatchesAt` begins a new backoff at the client's own region (client/failover.go), and `agree` asks its questions one after another.

**Tried.** No fix yet, for lack of time.

**Test.** [Its script](../../test/openbugs/files/CONN-1457-send-waits-out-a-turn-for-each-question).
