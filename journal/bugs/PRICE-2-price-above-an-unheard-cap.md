# PRICE-2: A holder that hadn't heard of a cap gave prices above it

**How it showed.** A holder that woke from a freeze within a long lease gave 5.0, and published new prices, seconds after a cap of 1.0 was acknowledged. With the default lease it happened too,
and without limit in time, if its state actor was short of CPU, or log shard 0 lost its majority just after the ack.

**Cause.** Nothing tied the right to answer to the age of the caps. They come with pulls of shard 0, and the lease from another shard, by another actor.

**Fix.** A holder that may lack a cap which is 2 s old makes no step, and refuses a read of a price above 1.0 (`publisher/word.go`). In each round of the feed it asks shard 0's leader to read the register,
as `cap list` does. The answer comes only after a later entry is committed, so it has every cap that was acknowledged before the question. It counts for 1.75 s from when the question left,
and only once the holder's own copy is level with it. That time is measured on both of the machine's clocks, as a lease is, so a suspension ends it too.
A holder that can't reach the leader [asks by way of a follower](PRICE-20-no-surge-beside-a-broken-link.md).

A first fix dated the word by when it came and by its commit time. A holder that woke with a slow clock took old word for new, and slow clocks at shard 0 made new word look old: [PRICE-16](PRICE-16-slow-clocks-at-log-0-refuse-surges.md).

**Not chosen.** Telling every shard's leader of a cap before its ack would keep prices while shard 0 is down. But no cap could then be set while any other shard was down, or sooner than a long lease.

**Cost.** While shard 0 has no majority, its region publishes nothing, takes up no zone, and answers `unavailable` for prices above 1.0. They were partial before. So does a node whose feed is 1.75 s late with a change of the caps, until its standby takes over.
Each node with ranges sends shard 0 one more question in a round, ten a second at most. It adds no entry, and version 2 answers it too.
A pause that stops both of a machine's clocks needs more: [PRICE-22](PRICE-22-paused-holder-passes-a-cap.md).

**Tests.** `TestAHolderThatIsBehindGivesNoPriceAboveACap`, `TestAHolderThatWakesGivesNoPriceAboveACap`, `TestAHolderThatWakesWithASlowClockGivesNoPriceAboveACap`,
`TestAHolderThatWasSuspendedGivesNoPriceAboveACap` and `TestACapIsObeyedThoughItsLogThenStops` in the simulator. `TestAHolderWhoseClockIsAheadStillGivesASurge` guards the other side.
`chaos` used to excuse a late cap or `max` during any fault, and no longer does.
