# REC-28: A sender that has used up its share of cells loses all its intake

**Fixed**, as far as bounded memory allows. Found by [a run on separate machines](../runs/separate-machines.md), in which such a sender's intake fell to nothing.

**Cause.** Probably its refused batches filled the Go client's windows. Since bbe7a792 the client sets aside only the events for refused cells. But those still count toward `MaxBufferedEvents`, so once they fill it, no other event is taken.

**Fix.** While any event is set aside, a batch that doesn't fit in the buffer is sent all the same, and its caller waits until it is answered or fits. So a batch for known cells always goes, and memory grows only by a batch for each caller that waits.

**What can't be mended.** A caller that keeps bringing refused events must wait, lose them, or take memory without end. It waits, and so does a `Producer` with all its users. A second buffer would only put that off, and an error would have a `Producer` drop them.

**Cost.** In that state `SendAsync` takes as long as `Send`, and an ended context is reported to `done`.

**Test.** `TestABufferOfEventsForARefusedCellHoldsUpNoOthers` in client, which fails without the fix.

**Also seen.** In that run, and at 49e901c7, the east refused new cells a second after a domain was lost. That is [LOG-1702](LOG-1702-a-new-leader-takes-known-cells-for-new.md).
