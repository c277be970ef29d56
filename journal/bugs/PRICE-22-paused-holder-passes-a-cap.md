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

A region of any size does the same if all of it is paused between a cap's ack and the holder's hearing of it. So asking shard 0 for its time, which was tried first, is not enough.

**A fix that is not applied** is in [the patch](PRICE-22-paused-holder-passes-a-cap.patch). For each read and each proposal above 1.0, shard 0 calls its roll and gives the digest of its caps, by way of a follower if need be.
A holder that is behind waits for its feed. No clock is read, and nothing is committed. Whoever applies it must rewrite this file.

- *Passed:* its tests, of which the three with pauses fail without it; all the simulator's tests, and 300 seeds; the scenarios `each_link_down`, on 3 and 6 nodes, and `cap_frozen_holder`.
- *Failed, cause not established:* `partitions` (P8, P28, P49), `one_node_loses_link_witness` (P49) and `one_node_down` (P8, P28). The three overlapped on four cores of an overloaded machine, and in two of them acks stopped in both regions, which suggests starvation. None was run without the patch. **They must hold before it is applied.** Nobody has tried to break it, and `bench` was not run.
- *Cost:* in one run each, the median read of a surge went from 1.1 to 1.5 ms, and to 75 ms (at most 195) while the caps changed 14 times a second. While shard 0 has no leader, no surge is read or proposed, not even a drop to a cap above 1.0; now they go on for 1.75 s.
  With 80 ms between a region's nodes, a price climbed to 3.3 in the time that it now takes to reach 3.9.
- *Left:* a step that passed the check before the pause is committed after it, so a stream can give it late. An answer that misses its tick does for the next, which widens that gap by a tick. Without that rule a slow log stops every surge, and a step that is sent late fails `TestAStallOfTheLeaderDatesNoPriceEarly`.

**Shown by** `TestAHolderThatWasPausedWithItsLogGivesNoPriceAboveACap` in the simulator. The fix has `TestAHolderThatWasPausedWithItsClocksGivesNoPriceAboveACap` there.
