# LOG-1201: A rebuild empties the region that has the last copy of a range

**Fixed.** Found by following a lead of [LOG-704](LOG-704-both-regions-lose-entries.md) in the simulator.

**How it showed.** On real processes with trimmed logs, both regions still refused every read five minutes after a rebuild, and `region rebuild east` failed as "not paired". Three of four seeds ended the same way.

**Cause.** Every holder of some ranges of the east had gone back, and its other log was trimmed past their checkpoints. Status said to rebuild either region. The west started over, and only then did the east refuse to refill it, for want of those ranges.

**Fix.** A log's greeting says if some range is not served from it, and its twin then refuses to drain or start over. A check in the command alone would miss callers of the API.

**Cost.** One optional field. A rebuild waits while a range of the other region is down. Regions that each lack a range stay as they are: see [LOG-1202](LOG-1202-each-region-lacks-a-range.md).

**Test.** `TestNoRebuildEmptiesTheRegionWithTheLastCopyOfARange`. It was seen to fail without the fix.
