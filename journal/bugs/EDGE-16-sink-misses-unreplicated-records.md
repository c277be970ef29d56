# EDGE-16: A sink that started just after a broker died wrote older prices after newer ones

**Fixed.** Found by [a run with three brokers](../runs/clients.md).

**How it showed.** A follower of the sink's partition was killed, and 3 s later the sink. With the next sink, a cell's version 1 followed its version 2 in the topic, against P65.

**Cause.** A sink reads its topic to the end before it writes. The end that a reader is told is the high watermark, and that stands still for some seconds until a dead follower is dropped.
The earlier sink's last records lay beyond it, so they were written again.

**Fix.** It also asks where each leader's log ends, as a debugging replica, and waits until the high watermark has got there.
At first it asked for both anew at each try, so a second sink that kept writing to the topic could keep it waiting for good.

**Cost.** A request at the start, and that wait. A broker of another make that ignores the replica's ID gives the high watermark, and leaves things as they were. That would break the sink's promise of order, but none is known to, as only Apache Kafka has been tried. [The guide](../../docs/guides/kafka.md) says so.

**Shown by** `TestASinkReadsWhatALeaderHadAtItsStart` in internal/connector/kafka, and with real brokers by `TestASinkThatRestartsJustAfterABrokerDiedKeepsOrder`, which needs `TWINSURGE_SLOW=1`. It failed in two runs of two without the fix.
