# A subscriber that reads slowly

The [second check](runs/faults.md#a-second-check-from-the-documents-alone) had three subscribers to all zones that read 60 KB a second, and lost their streams. Only one that takes nothing for 30 s should.

**The cause was in the kernel.** `ss -tm` showed 2.8 to 4.1 MB waiting in each such socket. Linux lets a blocked writer on only once about a third of its buffer is free, which at these
rates takes about as long as the write deadline. Renewing the deadline every hundred lines could not help, as no write returned. And what did arrive was a minute old.
A stream's socket now holds 32 KiB that have not left (`TCP_NOTSENT_LOWAT`). A small `SO_SNDBUF` would also have capped what is on its way to a distant reader, and was not tried.

Seven subscribers to all zones at one node, for 70 s, beside `twinsurge bench --scale 0.2 --reads 0` on one machine; one run each:

| reads, KB a second | before | after, at 34ee435 |
|---|---|---|
| 280 | stayed | stayed |
| 43, two of them | dropped | stayed |
| 22 | dropped | stayed |
| 8 | dropped | stayed |
| 2 | dropped | dropped |
| nothing for 55 s | dropped | dropped |

No cell's version went back. The limit that is left is the reader's own: its kernel offers room in steps of up to about 100 KB, and between them it looks like one that has stopped.

**The wrong guess** was the budget for waiting publications, which these runs never reached. But it was a second fault. Each subscriber held its own copy of every waiting cell, at 256 bytes, so
a node dropped them at a million cells in all, and the standard load has three million. Now a feed keeps each cell's newest value once, and a [subscriber](../internal/gateway/watch/subscriber.go) only a bit for each that it
has yet to send. It takes a few hundred at a time, so what it sends is still the newest. The price is that a feed holds 80 bytes for each cell that it has heard of, and not 24, however fast its subscribers are.
That has been run at a fifth of the standard load, and not at the whole.
