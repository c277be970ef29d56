# PRICE-22: A holder that was paused with its clocks gave a price above a cap

It was what the fix of [PRICE-2](PRICE-2-price-above-an-unheard-cap.md) left.

**How it showed.** With a lease of 8 s, a hypervisor paused a holder for 5 s, and neither of its clocks moved. It then gave a surge, and published a higher one, 2.5 s after a cap of 1.0 was due (P31).

**Cause.** Its word of the caps aged by its own clocks alone. The [confirmation of a read](PRICE-9-paused-machine-gives-old-epoch.md) said only that it still had the lease.

**A first fix** has the word age by the commit time of the lease's log too. A price above 1.0 is given, and a proposal is taken, only if that log has come no more than 1.75 s since the word was asked for.
It stays, as it also stops a step that was long on its way. But it missed a pause of the holder together with most of that log, or of a whole region between a cap's ack and the holder's hearing of it. No clock that the holder can ask has seen such a pause.

**Fix.** For each read and each proposal above 1.0, the leader of log shard 0 calls its roll and gives the digest of its caps, by way of a follower if need be. No clock is read, and nothing is committed.
A read is answered only from a copy of the caps that is level with that answer, and waits for the feed if it is not. A proposal goes on if the change doesn't concern it.
A read of a cell whose lease is in shard 0 needs no second question. All this starts with cluster version 3, as the confirmation of reads does.

A read waits for shard 0 twice as long as that last took, as it does for the lease's log. At first it went by the lease's log alone, so no surge was given while shard 0 alone took over 250 ms.

**Cost.** Two fields in a question, two in a confirmation, and one in a proposal.

- In one run each, the median read of a surge went from 1.1 to 1.5 ms, and to 75 ms (at most 195) while the caps changed 14 times a second.
- In one run each of `bench --scale 0.05` on four cores, the nodes went from 0.78 to 0.90 cores, the p99 of reads from 7 to 8 ms, and that of reads of many cells from 6 to 13 ms. Every target was met.
- While shard 0 has no leader, no surge is read or proposed, not even a drop to a cap above 1.0, and other steps in the same proposal wait with it. They used to go on for 1.75 s, and then stop. The other cells of such a read wait 250 ms.
- With 80 ms between a region's nodes, a price climbed to 3.3 in the time that it used to take to reach 3.9.
- After a pause, or a leap of a log's time, its holders make no step and give no surge until their next grant and word: up to a fifth of a lease and 0.1 s.

**What is left** is a stream that trails, as in [PROM-12](PROM-12-stream-gives-older-epoch.md). A step on which shard 0 had answered before the pause is committed after it, so a stream can give it when a cap is due. No read gives it.
No check can prevent that, since the pause can come between the last check and the write to the socket. An answer that misses its tick does for the next, which widens the gap by that tick. Without that rule a slow log stops every surge, and a step that is sent late fails `TestAStallOfTheLeaderDatesNoPriceEarly`.
In 120 simulated pauses, at offsets of 25 ms and with 1, 20 and 60 ms between nodes, no read gave a surge. At most one step came through, and each was dated before the cap's ack.

Until an upgrade has raised the cluster version to 3, reads are not confirmed, and a holder that is paused with its clocks does as it did.

**On real processes.** With the data in memory, on quiet cores, these held: `partitions`, `one_node_loses_link_witness`, `one_node_down` on 3 and 6 nodes, `cut_reads`, `every_disk_slow`, `rescale_with_caps`, `etcd_down`, and two minutes of `chaos`.
So did a region of six in which shard 0's leader was killed four times, with no watermark older than 1.2 s, and two of its voters were then frozen twice.
The first three had failed with this fix on starved cores. `one_node_down` also failed once on a disk that other programs were saturating, by one multiplier that was 2.1 s old while a node was frozen that did not lead shard 0. It held on the same disk when that was quiet. The disk is the likely cause, but that was not proved.

A separate check had shard 0's leader killed, frozen, restarted and parted from one node, and changed the caps 15 times a second, also in a cut. No promise was broken, nor in rolling upgrades from 03d6772 and cd4a5653.
With every fsync 170 ms late, multipliers were as old as at 28737135: 829 ms against 815 at the median, and 1.59 s at p99 in both.
One run of `chaos` (seed 2350264819) found multipliers up to 3.9 s old in calm, on a disk that others were saturating and beside a second cluster. Acks took 400 ms when that began. With its data in memory, that seed found nothing.

**Tests.** In the simulator, `TestAHolderThatWasPausedWithItsClocksGivesNoPriceAboveACap` for the first fix, and for the second `TestAHolderThatWasPausedWithItsLogGivesNoPriceAboveACap`, `TestAHolderThatWasPausedWithItsLogPublishesNothingAboveACap` and `TestARegionThatWasPausedJustAfterACapGivesNoPriceAboveIt`.
`TestASurgeIsConfirmedByWayOfAFollowerOfTheCaps`, `TestAPriceClimbsWhileTheCapsKeepChanging` and `TestAPriceClimbsThoughTheCapsAreSlowToBeConfirmed` guard the other side, as do three tests of surges in the gateway's `confirm_test.go`.

`TestAPlannedHandoverMovesNoPrice` took it that some read gives every version. With this fix's timing, one that was made just before a handover was given by none, though the history has it. The test now follows `previous` through the history across such a gap, and only where the epoch changes.
A separate check saw the gap: the old holder's last step, from 1.4 to 1.3, and the new holder's first, from 1.3 to 1.5.
