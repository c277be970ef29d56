# The log: etcd's Raft, over segments of our own

**The problem.** An ack must mean fsynced on a majority, a dead leader must be replaced within a second or so, and a replica that returns
with an old disk must not lose anything.

## Which engine

[log-trials/](log-trials/README.md) ran Kafka, NATS JetStream, hashicorp/raft, Dragonboat and etcd's Raft, with 2,000 appends of 16 KiB a second.

| engine | median ack | leader killed | a replica returns on an old disk |
|---|---|---|---|
| Kafka, tuned | 26-39 ms | 0.5-1.6 s | lost acknowledged records in 2 of 8 runs |
| NATS JetStream | 2-7 ms | 4-7 s | lost them in 3 of 3 |
| hashicorp/raft | 2-4 ms | 0.5-0.7 s | lost them, unless its vote is held back |
| **etcd's Raft** | 1.2-1.4 ms | 0.3-0.5 s | the same |

None was safe as it came, so we took the one that is a pure state machine. It can be given a new ID at each start
([restart-rule.md](restart-rule.md)), and it runs in the simulator, which has since found more bugs than any other check.

## Which store

The trials used raft-wal. [wal-trial/](wal-trial/main.go) compares it with `internal/log/wal`: 1,500 synced appends of 48 KiB, three runs each, on a busy machine.

| | time an append | CPU an append | a changed byte |
|---|---|---|---|
| raft-wal | 1.1-2.4 ms | 522-593 µs | is served |
| ours | 0.9-1.3 ms | 357-490 µs | is an error |

Speed hardly differs, and a checksum could be added around raft-wal. What decided it: raft-wal rotates segments on a goroutine of its own and keeps its
metadata in bbolt, so a simulated run wouldn't replay; and we want damage to turn a log into *an older log*, which the restart rule already handles.
The price is 600 lines of ours.

## The snapshot is always at the trim point

A Raft library expects a recent snapshot and a short log. Ours must keep entries for ranges and for the twin long after it has applied them, and a new
replica needs those too. Sending them apart from Raft would be a second replication protocol. So the snapshot is of the *oldest* point kept, and a new
replica gets everything else as ordinary entries. That is cheap only because the dedupe table can be cut at any past commit time ([identity.md](identity.md)).
The cost: a replica that restarts in a long cut reads its whole backlog before it serves.

## Half of Raft's messages are dropped

etcd's Raft announces each new commit index with an empty append, and sends heartbeats however busy a follower is. An entry follows within 100 ms anyway and
carries both, so `quorum.needless` drops them for a follower in good standing. A follower learns of a commit one entry later; nothing waits on it but its feed.
