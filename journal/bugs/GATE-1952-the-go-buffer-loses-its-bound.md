# GATE-1952: The Go client's buffer loses its bound

**Fixed**, by undoing the fix for the rest of [REC-28](REC-28-a-sender-without-room-for-cells.md), which had caused it. Found by a check of that fix on real processes. No release has it.

**How it showed.** After one send had timed out on refused cells, an outage left 12.7 million events in a buffer of 400,000.

**Cause.** Abandoned pieces stayed counted as refused, so every later batch went past the buffer. Such a batch also stayed queued after its context had ended.

**Cost.** The rest of REC-28 was open again, until it was fixed in another way.

**Test.** None of its own: the way past the buffer is gone.
