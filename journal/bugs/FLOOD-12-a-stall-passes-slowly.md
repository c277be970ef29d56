# FLOOD-12: The backlog of a stall is taken at less than the capacity

**Open.**

**How it shows.** After every node was stopped for 2 s, in a rush at half of capacity, acks were late for [about 6 s](../read-limit.md#floods-of-events). The ranges could have made it up in 2.
In the throttle's model that takes 4.65 s.

**Cause.** A shard accepts a multiple of what it has lately accepted, and a stall lowers that. The backlog then makes a lag, as a flood would, and the multiple falls. The real run was not traced, so the rest of its 6 s is unexplained.

**Tried.** Nothing more than the throttle's memory of the rate that it has held, which ends at the old rate and not at the capacity.

**Shown by** `TestTheBacklogOfAStallIsTakenAtNearlyTheCapacity` in internal/log/ingest.
