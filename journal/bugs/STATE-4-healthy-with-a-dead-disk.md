# STATE-4: Status says `healthy` while a node can store nothing

**Open.** Found at 03d6772.

**How it shows.** A disk dies under a running node. Status stays healthy, so the runbook allows the restart of another node, and sends are then refused.

**Cause.** internal/cluster/health counts the leader's list of voters, which still names a replica's earlier life, and drops each replica's own report. It passes over a copy with no checkpoint, and never counts checkpoints.

**Tried.** Nothing yet.

**To try.** Degrade the verdict when a planned replica is neither leader nor follower, and when a range has fewer than three checkpoints.

**Shown by** `TestALogReplicaThatDoesNotVoteIsNotHealthy` and `TestARangeOnFewerThanThreeDisksIsNotHealthy` in internal/cluster/health.
