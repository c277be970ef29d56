# LOG-34: a survivor that restarted joined the log that had been abandoned

**How it showed.** In a scripted test, after the fix of [LOG-32](LOG-32-an-old-override-stops-the-log.md). A node went on alone, and the abandoned nodes, which had dropped it, went on too. It restarted with nothing unconfirmed, heard their leader, and set its own log aside.
With the link up, the two logs had the same last 20 commit times. So nothing would have told that node's ranges that they had read another log, and they would have gone on without the events that the other side had acknowledged meanwhile.

**Cause.** `outlivedBy` in internal/log/quorum/rivals.go took a later election of the earlier log as proof that this node had pledged in it, on another disk, so that the two never ran at once. A log that has dropped the node needs no such pledge.

**Fix.** The override gives way only if the leader says that its node has a vote (`Ancestry.receiver_votes`). Otherwise status names two histories. If the operator abandons those nodes again, they hand over what they took, and join.

**Cost.** A field, which an older program passes over. The old disk of a node that the log has dropped waits for an operator, but that log has its voters without it.

**What that left.** A vote doesn't prove that the two logs never ran at once. The override still gave way, and the log that it joined took its ranges for its own:

- if that node had joined their log on an empty disk, and later started on the override's disk again;
- if it went on from a disk that was older than their last restart, while they ran on out of its reach, and it then restarted.

Nor were the ranges safe while the override waited: a range passes over a replica that stands still, and reads from the next in the plan. They lacked what the abandoned side took meanwhile.

**Cause of that.** A position named its log by incarnation and commit time, and the two sides of an override share both.

**Second fix.** A position also names the last override that the range has read (`Position.Overridden` in internal/log/feed), and a checkpoint keeps that. A replica whose entry at that commit time follows another override, or none,
treats the position as it does one at which it has no entry. So the range is loaded from another checkpoint, or counts as strayed. That holds at every replica, for a range on any node, and whether or not the two logs have met.
Never to give way would have brought LOG-32 back, and a mark that only the replica which gives way keeps would miss a range that reads from another.

**Cost of that.** A field in the feed and one in a checkpoint, which an older program passes over, and 8 bytes of memory for each entry of a log. If every copy of a range had read the override, it waits for a rebuild, as it did when the commit times differed.

**Limits.** A position that an earlier release gave or saved names no override, and goes by its commit time alone. So does one in the abandoned log, when it is shown to the override: the bequest of [LOG-31](LOG-31-abandoned-nodes-elect-a-second-leader.md) covers that once the logs meet, and [LOG-35](LOG-35-two-logs-before-they-meet.md) has the time before.

**Tests.** In internal/log/shard, `TestASurvivorThatRestartsDoesNotJoinTheAbandonedLog` for the first fix, and outlived_test.go for the second. `TestAManifestKeepsAllOfAPosition` in internal/state/checkpoint.

**Since then** [admission](../lives.md) has replaced this repair. The tests are now `TestTheTwinAdmitsOnlyOneOfTwoLogs`, in which the survivor may join, and its ranges are found astray.
