# REC-28: A sender that has used up its share of cells loses all its intake

**Fixed.** Found by [a run on separate machines](../runs/separate-machines.md), in which such a sender's intake fell to nothing.

**Cause.** Probably its refused batches filled the Go client's windows. Since bbe7a792 the client sets aside only the events for refused cells. But those still count toward `MaxBufferedEvents`, so once they fill it, no other event is taken.

**Fix.** Once such events hold over half of the buffer, and another batch is waiting for room, their batches fail with the cluster's refusal. The buffer keeps its bound, and nothing is dropped in silence.

**Cost.** Those batches might have been stored later. The batch that waits is held until their next resend, which is a second or a few away.

**Test.** `TestABufferOfEventsForARefusedCellHoldsUpNoOthers` in client.

**Also seen.** In that run, and at 49e901c7, the east refused new cells a second after a domain was lost. That is [LOG-1702](LOG-1702-a-new-leader-takes-known-cells-for-new.md).

**What failed.** Commit 75bf0a88 let batches pass a buffer that refused events had filled. That [took away its bound](GATE-1952-the-go-buffer-loses-its-bound.md), and was undone.
