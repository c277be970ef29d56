# STATE-4: Status said `healthy` while a node could store nothing

**How it showed.** A disk died under a running node. Status stayed healthy, so the runbook allowed the restart of another node, and sends were then refused.

**Cause.** Status counted the leader's list of voters, which still names a replica's earlier life, and dropped each replica's own report. It passed over a copy with no checkpoint, and never counted checkpoints. A node was up if it answered the one that was asked.

**Fix.** internal/cluster/health/copies.go goes by each node's own word. A region is degraded while a log has too few replicas that vote and keep up, while a range has a checkpoint on fewer than three disks, or while a node answers that the plan has as down.

**Cost.** After a node has started on an empty disk, its region is called healthy later: once the checkpoints are in place. A region's first 30 s are excused, unless a log has been trimmed.

`/readyz` fails while a log's follower is over 10 s behind the node's clock, as on one that can be called and can't call out. A node that holds no log, and so no vote, is shown only by status.

**Tests.** `TestALogReplicaThatDoesNotVoteIsNotHealthy`, `TestARangeOnFewerThanThreeDisksIsNotHealthy`, `TestANodeThatCannotCallOutIsNotReady` and `TestANodeThatAnswersAndIsOfNoUseIsNotHealthy`.
