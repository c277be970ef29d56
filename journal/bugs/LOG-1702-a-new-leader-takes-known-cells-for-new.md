# LOG-1702: A new leader takes every event for a new cell

**Fixed.** Found by [a run on separate machines](../runs/separate-machines.md#a-domain-away-for-two-minutes), and at 49e901c7. The east refused new cells a second after it lost a domain.

**How it shows.** In a model, with room for 3,000 more cells of 6,000. A client's 3,000 events for one known cell are taken. After the leader's death, all but 1,000 of such a batch are refused.

**Cause.** Until a range has sent its set of cells, `knownCells.admit` in internal/log/ingest charges each event as a new cell. A new leader has no sets.
That fits the two runs, which were not traced.

**Fix.** While a set is missing, a request is charged once for each cell, and not for each event. If that still passes its limit in a leader's first 5 s, the answer is `unavailable`.
Gateways and clients then try again, as they do during the election, and by then the sets have come. No event is taken unchecked, as that would let a flood past the limit on memory at each change of leader.

**Cost.** A client that really has no room learns so up to 5 s later. The runs on separate machines have not been repeated.

**Tests.** `TestANewLeaderTakesEventsForACellThatTheRangesHave` and `TestANewLeaderRefusesNoCellAsNewBeforeTheRangesCanHaveAnswered` in internal/log/shard.
