# Row 29: The start of a flood makes other clients' reads partial

**Open.** First recorded in [admission](../admission.md).

**How it shows.** `scripts/flood -both -rate 15e6`, with six nodes on three cores of a machine whose load average was 90. From the flood's sixth second to its ninth, 50 reads were partial, with watermarks up to 2.9 s old.
Acks took up to 1.2 s. No write was refused in that run, as one was in the first.

**Cause.** As far as is known: a shard takes a multiple of what it has been taking until it hears of a lag, half a second late. Meanwhile the flood's handshakes and refusals take the cores
from the ranges, so what was let in takes several times as long to count. A model of the throttle shows the same, if a small region's capacity falls to a quarter as the flood begins.

**Tried.** In that model, growing by 1.5 instead of 3 while a client has a queue beside others. The worst lag stayed at 2.1 s. The journal page lists three earlier attempts on real processes.

**To try.** A smaller `firstStep` and `leastUsualRate` while the node's own admission control finds it starved, which it knows sooner than the ranges report a lag.

**Shown by** `TestTheStartOfAFloodMakesNoReadPartial` in internal/log/shard.
