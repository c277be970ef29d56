# LOG-34: a survivor that restarted joined the log that had been abandoned

**How it showed.** In a scripted test, after the fix of [LOG-32](LOG-32-an-old-override-stops-the-log.md). A node went on alone, and the abandoned nodes, which had dropped it, went on too. It restarted with nothing unconfirmed, heard their leader, and set its own log aside.
With the link up, the two logs had the same last 20 commit times. So nothing would have told that node's ranges that they had read another log, and they would have gone on without the events that the other side had acknowledged meanwhile.

**Cause.** `outlivedBy` in internal/log/quorum/rivals.go took a later election of the earlier log as proof that this node had pledged in it, on another disk, so that the two never ran at once. A log that has dropped the node needs no such pledge.

**Fix.** The override gives way only if the leader says that its node has a vote (`Ancestry.receiver_votes`). Otherwise status names two histories. If the operator abandons those nodes again, they hand over what they took, and join.

**Cost.** A field, which an older program passes over. The old disk of a node that the log has dropped waits for an operator, but that log has its voters without it.

**Limit.** If that node joins their log on an empty disk, and later starts on the override's disk again, it has a vote and gives way. Only the comparison with the twin can then find that its ranges are short.

**Test.** `TestASurvivorThatRestartsDoesNotJoinTheAbandonedLog` in internal/log/shard.
