# LOG-40: a late greeting kept a refilled log from declaring its gap

**How it showed.** In simulator seeds 8100175 and 7119732. The west was lost with acknowledged events that had not crossed, and was rebuilt. The east's watermark for the west then passed those events, in reads that listed no gap.

**Cause.** A life declares a refill's gap as it opens, and learned that it was a refill from the last greeting that the leader had heard, from anyone.
The survivor's greeting from before the rebuild was delayed, and arrived between the greeting that admitted the life and the next entry. The life opened as if the cluster were being founded.

**Fix.** The leader keeps the pairing from the recorded twin's last greeting apart, and decides what was lost by that alone. A survivor records the newcomer and the time of the rebuild in one entry, so every greeting that can admit a refill says that it is one.

**The same kind.** The prices that a log owes its twin before it starts over went by the last greeting too. One from another incarnation made the twin seem to have lost none. It now goes by the recorded twin's.
The other readers of the last greeting either check that it is the recorded twin's, or only hold up an order or a pairing until the next one.

**Tests.** `TestARefillDeclaresItsGapThoughALateGreetingComesLast` and `TestALogOwesItsTwinsLostPricesThoughAnotherIncarnationGreetsLast` in internal/log/recovery, and `TestALostRegionDeclaresItsGapThoughAGreetingFromBeforeTheRebuildComesLate` in internal/log/shard.
