# REV-111: Charges for checkpoints went by the founding history

**Found by** a review of 263c8dce. After a longer `history`, a client's charges lapsed while its events were still on disk.

**Cause.** The ledger read `History` from the founding settings, and the ranges from the current ones.

**Fix.** It reads the current ones, and forgets no such charge until the node has heard them. That costs nothing.

**Test.** `TestCheckpointsAreChargedForTheHistoryThatIsInForce` in internal/log/ledger.
