# PRICE-22: A holder that was paused with its clocks gave a price above a cap

**Open.** It is fixed for a holder that is paused alone, or with a minority of a log.

It was what the fix of [PRICE-2](PRICE-2-price-above-an-unheard-cap.md) left.

**How it showed.** With a lease of 8 s, a hypervisor paused a holder for 5 s, and neither of its clocks moved. It then gave a surge, and published a higher one, 2.5 s after a cap of 1.0 was due (P31).

**Cause.** Its word of the caps aged by its own clocks alone. The [confirmation of a read](PRICE-9-paused-machine-gives-old-epoch.md) said only that it still had the lease.

**Fix.** The word also ages by the commit time of the log that keeps the lease. When the holder asks for it, it notes each log's time, as of the last grant and its uptime since.
A confirmation says how far that log has come, and a price above 1.0 is given only if that is within 1.75 s. A proposal carries the same limit, and the leader drops it after that.
Only times of one log are compared, so [slow clocks at another](PRICE-16-slow-clocks-at-log-0-refuse-surges.md) cost nothing.

**Cost.** A field in a confirmation, and one in a proposal. After a pause, or a leap of a log's time, its holders make no step and give no surge until their next grant and word: up to a fifth of a lease and 0.1 s.

**What is left.** The holder and most of its lease's log are paused at once, with their clocks, while log shard 0 runs on other nodes and takes a cap. That needs more than three nodes and one shard, and no long lease.
Nothing that the holder asks has seen the time pass, so as it wakes it gives the old price, until its feed brings the cap or its word is 1.75 s old by its own clocks. Below cluster version 3 reads are not confirmed, so a pause of the holder alone does the same.

Only log shard 0 knows better. Every read above 1.0, and every step, would have to wait for a word that was asked for after it began. That adds a commit of another log to each, and has not been tried.

**Shown by** `TestAHolderThatWasPausedWithItsLogGivesNoPriceAboveACap` in the simulator. The fix has `TestAHolderThatWasPausedWithItsClocksGivesNoPriceAboveACap` there.
