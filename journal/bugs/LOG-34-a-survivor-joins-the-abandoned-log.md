# LOG-34: a survivor that restarted joined the log that had been abandoned

**Open.** The first case is fixed for the log. Two that also take an old disk are not.

**How it showed.** In a scripted test, after the fix of [LOG-32](LOG-32-an-old-override-stops-the-log.md). A node went on alone, and the abandoned nodes, which had dropped it, went on too. It restarted with nothing unconfirmed, heard their leader, and set its own log aside.
With the link up, the two logs had the same last 20 commit times. So nothing would have told that node's ranges that they had read another log, and they would have gone on without the events that the other side had acknowledged meanwhile.

**Cause.** `outlivedBy` in internal/log/quorum/rivals.go took a later election of the earlier log as proof that this node had pledged in it, on another disk, so that the two never ran at once. A log that has dropped the node needs no such pledge.

**Fix.** The override gives way only if the leader says that its node has a vote (`Ancestry.receiver_votes`). Otherwise status names two histories. If the operator abandons those nodes again, they hand over what they took, and join.

**Cost.** A field, which an older program passes over. The old disk of a node that the log has dropped waits for an operator, but that log has its voters without it.

**What is left.** A vote doesn't prove that the two logs never ran at once. The override still gives way, and the log that it joins takes its ranges for its own:

- if that node joins their log on an empty disk, and later starts on the override's disk again;
- if it went on from a disk that is older than their last restart, while they ran on out of its reach, and it then restarts.

No log loses an event. Those ranges lack what the abandoned side took meanwhile, and only the comparison with the twin can find that.
To go by the code, they are not safe while the override waits either: a range passes over a replica that stands still, and reads from the next in the plan (`passOver` in internal/log/feed/follower.go). Status names two histories then. No test shows that.

**What was tried.** Both cases were scripted, and no fix was written. Never to give way would bring LOG-32 back. Nor can the override tell by itself: it hears the same vote, and the same later era, as when the other log began only after it had stopped.

**To try.** The override could tell that leader the first and last of its own commit times. If the leader has entries between them, it would record them as contested, as for a bequest (`internal/log/shard/bequest.go`), and only then let the override give way.

**Tests.** In internal/log/shard, `TestASurvivorThatRestartsDoesNotJoinTheAbandonedLog` for the fix, and `TestRangesThatReadAnOutlivedOverrideAreFoundAstray` for what is left.
