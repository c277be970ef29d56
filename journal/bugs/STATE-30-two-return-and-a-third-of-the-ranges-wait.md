# STATE-30: Two nodes returned from a power cut, and a third of the ranges weren't served for half a minute

**How it showed.** `two_return_after_blackout` of test/promises broke P25 in 3 of 11 runs. Forty ranges said "no replica is serving" for 26 s or more, in one run until the third node was back. Nothing was lost.

**Cause.** Two faults met.

- A restarted replica feeds no range until its own survey shows that most replicas are of its history. One that answered the survey of a node with an earlier name threw its own survey away, and with it what that had learned.
  Both survey several times a second, so few of its surveys lasted. Fewer still did once it began none just after an answer (ec4e7bf6).
- A node pulls from a log in two lanes, which share the choice of replica. When both had waited for the node that was down, each moved the choice on. So the lane of the ranges that were behind
  skipped the replica that would have fed them, asked the one that would not, and came round to the dead one again, for as long as that lasted.

**Fix.** A survey that gives way runs to its end, and only may not become an election. A lane moves the choice on only from the replica that it asked.

**Cost.** The lanes still share their choice, so while a log has stopped, one can move it past the replica that the other needs. In 1,500 scripted runs with random order, pace and delays,
a range that was behind waited up to 13 s with two of three replicas down, where it had waited up to 5. With one down and one that gives nothing it waited under 2 s if delays varied by a fifth.
With delays of 84 to 150 ms that never varied, two runs had not fed it after 40 s. Before the fix 145 of all the runs took over 8 s, and after it 13. That is [STATE-33](STATE-33-the-lanes-share-their-choice-of-replica.md).

**Tests.** `TestAReplicaThatGivesWayStillLearnsWhomTheLogWaitsFor` in internal/log/quorum, and `TestARangeThatIsBehindGetsToAskEveryReplica` in internal/log/feed. Each fails without its half of the fix.
