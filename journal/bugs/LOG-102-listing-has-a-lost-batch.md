# LOG-102: `GET /v1/batches` lists a batch that is never committed

**Found** by a test of unchanged nodes. A leader whose followers had crashed listed 10 events as stored. After the election no region counted them.

**Cause.** The listing was answered at once from the leader's table, which includes the entries in flight. So was `reserved`. Its watermarks also passed over the hole of a resumed log.

**Fix.** The answer waits until those entries are committed, and until a majority has confirmed the leader. If it resigns first, the gateway asks the next. The watermarks stop where a read's do.

**Cost.** A round trip within the region, or one commit.

**Tests.** `TestAListingHasOnlyCommittedBatches`, `TestAListingsWatermarkPassesNoLostBatch`.
