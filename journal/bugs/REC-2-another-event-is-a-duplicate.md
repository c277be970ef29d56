# REC-2: A different event is acknowledged as a duplicate

**Found** in a review of the recorded limits, and shown on real nodes. A sender with a fixed source restarted its counter within a second. Ten new events got 200, and two counted.

**Cause.** By default one digest was kept for a batch, so a part of it could be compared only by its times.

**Fix.** Each event's digest is kept, [on disk](../event-digests.md), unless the batch says `digest_each: false`. The clients say that only for a source that they drew at random, or when told to. That file has the cost.

**Tests.** `TestAnotherEventUnderAPartOfABatchIsRefusedByDefault` on real nodes, `digests_test.go` in internal/log/shard, and `apart_test.go` in internal/log/dedupe. Most of the simulator's batches now have digests.
