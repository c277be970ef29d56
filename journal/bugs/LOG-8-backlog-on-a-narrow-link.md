# LOG-8: a backlog never drained over a narrow link

**How it showed.** With live traffic at 30% of the link's rate, the backlog of a 15 s cut never drained: the link ran full, and watermarks grew older for good. At 40% that began with no cut.

**Cause.** A region's receipts wait behind its own shipments. The twin took that silence for a cut, and at the next receipt went back to a position that was seconds old and sent its window again, which silenced the other side in turn.
At a high use the warm-ups of idle connections did harm too: all eight went at once, and weighed several seconds of the log.

**Fix.** A sender goes back only for a new leader of the twin's, or on proof of a gap. A probe says how far the sender has sent, and comes behind all that, so it is such proof.
Rewinds are numbered, so the many refusals that one gap causes lead to one. A replica sends one warm-up a second at most, and none while the twin is behind.

The fault `narrow_cut` then found a third cause. Every shipment repeated the caps and policies that the twin had yet to confirm, which on a slow link was most of the traffic.
Now only a shipment that starts before the last change carries them, and otherwise one a second.

**Cost.** One field in `Shipment` and `Receipt`, from cluster version 3. Idle connections are warm about two seconds later.

**Test.** `TestABacklogDrainsOverALinkWithRoomToSpare` in `internal/log/shard`, at 30% and 80%.
On real processes, `twinsurge chaos --faults narrow_cut`.

With hundreds of caps that both regions keep changing, it still did not drain: see [LOG-39](LOG-39-many-caps-fill-a-narrow-link.md).
