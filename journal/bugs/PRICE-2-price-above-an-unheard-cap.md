# PRICE-2: A holder that hadn't heard of a cap gave prices above it

**Open.** Fixed but for a holder whose clock is behind.

**How it showed.** A holder that woke from a freeze within a long lease gave 5.0, and published new prices, seconds after a cap of 1.0 was acknowledged. With the default lease it happened too,
and without limit in time, if its state actor was short of CPU, or log shard 0 lost its majority just after the ack.

**Cause.** Nothing tied the right to answer to the age of the caps. They come with pulls of shard 0, and the lease from another shard, by another actor.

**Fix.** A holder that may lack a cap which is 2 s old makes no step, and refuses a read of a price above 1.0 (`Publisher.mayLackACap`). That is so if either holds:

- It has had no later word from shard 0 for 1.75 s of its uptime. This needs no clock, but after a freeze the word that has just come may be old.
- That word's commit time is 1.75 s behind both its own clock and the latest that its lease's log can have reached. Either alone would refuse prices for a clock step, which may cost only freshness:
  the first if the node's clock is ahead, and the second while the logs' times stand still and drift apart.

**What is left.** It can be late if its clock is behind by more than the 250 ms that are assumed, and it is also being fed old word. With a clock 2 s slow and a lease of 8 s,
a holder that wakes from a freeze of 3 s gives 5.0 under a cap of 1.0: `TestAHolderThatWakesWithASlowClockGivesNoPriceAboveACap`.

**To try.** Date the word by the uptime at which it was asked for, and not at which it came. Nothing has been tried yet.

**Not chosen.** Telling every shard's leader of a cap before its ack would keep prices while shard 0 is down. But no cap could then be set while any other shard was down, or sooner than a long lease.

**Cost.** While shard 0 has no majority, its region publishes nothing, takes up no zone, and answers `unavailable` for prices above 1.0. They were partial before. So does a node that is 1.75 s behind with shard 0, until its standby takes over.
So does most of a large region while [shard 0's time is slow](PRICE-16-slow-clocks-at-log-0-refuse-surges.md).

**Tests.** `TestAHolderThatIsBehindGivesNoPriceAboveACap`, `TestAHolderThatWakesGivesNoPriceAboveACap` and `TestACapIsObeyedThoughItsLogThenStops` in the simulator. `TestAHolderWhoseClockIsAheadStillGivesASurge` guards the other side.
`chaos` used to excuse a late cap or `max` during any fault, and no longer does.
