# LOG-1702: A new leader takes every event for a new cell

**Open.** Found by [a run on separate machines](../runs/separate-machines.md#a-domain-away-for-two-minutes), and at 49e901c7. The east refused new cells a second after it lost a domain.

**How it shows.** In a model, with room for 3,000 more cells of 6,000. A client's 3,000 events for one known cell are taken. After the leader's death, all but 1,000 of such a batch are refused.

**Cause.** Until a range has sent its set of cells, `knownCells.admit` in internal/log/ingest charges each event as a new cell. A new leader has no sets.
That fits the two runs, which were not traced.

**Tried.** No fix. To take the events unchecked would let a flood past the limit on memory at each change of leader.

**Test.** `TestANewLeaderTakesEventsForACellThatTheRangesHave` in internal/log/shard is marked.
