# PRICE-20: A holder that couldn't reach log shard 0's leader refused every surge

It came with the fix of [PRICE-2](PRICE-2-price-above-an-unheard-cap.md). Found by the scenario `partitions` of test/promises.

**How it showed.** With one link down inside a region, some cells had no price at any node for all 17 s that it lasted. Acks and reads of counts went on.

**Cause.** Only shard 0's leader answered a holder's question about the caps. A holder that couldn't reach it refused prices above 1.0, and kept its leases in the other shards.

**Fix.** A follower passes the question on to its leader, and the answer back (`Shard.relay`). The word still counts from when the holder asked, and still comes of a committed entry.
No message is new. A follower of an earlier release ignores the question, as before.

**Not chosen.** Giving way to the standby would move leases at every election of shard 0, and help no range whose standby is down.

**Cost.** Once two questions are unanswered the holder asks every replica, so the leader then gets three for one.

**Test.** `TestAHolderThatCannotReachTheLeaderOfTheCapsStillGivesASurge` in the simulator.
