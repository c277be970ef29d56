# ROW-18: after an overload, some logs took only a trickle for 90 s

**Tried again at a small scale, and not reproduced.** Nothing was changed for it.

**How it showed.** [On 360 machines](../runs/scaling.md), after the last step of a rising load, though the region was idle.

**What was tried.** The run of [row 17](ROW-17-overload-that-lasted.md) has a step of twenty times its load for 30 s, which is more than its core can take. Acks then took up to 7 s, and intake never fell under 150,000 events a second while senders had a backlog.
About 20 s after the step they had caught up, and 5 s later acks took under 80 ms. That held for the four minutes that were left.

**What that leaves.** It had three nodes a region, so a cause that takes many nodes or shards would not have shown.
