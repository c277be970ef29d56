# OVER-1: A region that knew it had lost events answered as if it had them all

**How it showed.** After `region abandon` the east gave 0 of 200 requests under a fresh watermark, and both regions gave 1.0 for a cell that should have been at 5.0. Status was already asking for a rebuild.

**Cause.** The log recorded the loss, but only status read that. A watermark was a position in the log, and commit times go on over a hole.

**Fix.** A position is now a watermark only as far as the log's `feed.Integrity` allows, which comes with every answer to a pull.

- The first entry after an override records how far the log is intact, and that it is unconfirmed until the twin has answered. Only a leader that has committed since hearing the question counts, as a deposed one may be as far behind as the hole. So there is no moment between the override and the twin's word in which the hole is vouched for.
  The bound is what the twin was known to have merged, and not the last entry that survived, which after a second override may be of another history than the twin's.
- A range holds its watermarks at that bound while the log is unconfirmed, or lacks events. The gateway then asks the twin, and gives the better reading.
  The twin's watermark is held too: the twin acknowledges a resend of a lost event as a duplicate, and ships nothing. The first version of the fix missed that, and three seeds in 400 found it.
- A range whose position is at an entry that the log doesn't have has *strayed*. It may count a resend twice, also if the twin never had the events and so can show no loss. It refuses counts, bids last for the lease, and keeps the mark in its checkpoint until the regions are found equal. [OVER-3](OVER-3-strayed-range-trusted-too-soon.md) has what that missed at first.
- A region that lacks events publishes no price while it hears its twin, and status says to move its zones. If the twin is silent it prices, marked `partial`, as in any cut: nobody could do better, and a takeover would never finish.

The zones don't move by themselves. Each log has its own table of zones and only some logs know of the loss, and an operator who has just given the command is at hand.

**Cost.** The region's zones have no price until they are moved or it is rebuilt. Its reads take a round trip to the twin. In a cut, a range whose two replicas have both strayed gives no counts, even if the lost entries were empty.
`Pairing` has four more fields, written from cluster version 3 on. A loss that was recorded without them holds the watermarks at 1. A checkpoint's positions, a pull's answer, relayed reads and `ScanRange` each have a new field that an older node passes over.

**Tests.** The simulator and `chaos` used to excuse the counts of an overridden region, and now judge them all. The simulator's `integrity_test.go` has the scripts, and the gateway's has the reads from the twin.
`TestAReceiptFromBeforeTheHoleDoesNotConfirmAnOverride` in internal/log/shard has the deposed leader.
