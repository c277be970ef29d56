# PROM-2: a restored region repeated its terms, so one later disk corrupted it

**How it showed.** Both regions were restored as the guide says. Later one node started on its disk from between the backup and the restore. It was taken as a voter, and reads counted more than was ever sent.

**Cause.** The restart after the backup and the restore held the same unanimous election, and so got the same term. Two histories had the same terms and indexes.

**Fix.** Every unanimous election takes its era from the time of day, and a random term within that era. An era that is ahead of the clocks, as all are for a while after one start with wrong ones, takes a small random step too.
So two elections get the same term by a chance of 1 in 8 million at worst, which is when the clocks read the same hundredth of a second at both.

`internal/log/quorum/ancestry.go`: each replica remembers where its last 256 terms began, also in its snapshot, and shows that in every message but Raft's. Two that have applied other entries at one index ignore each other.
That holds whichever has the higher term, and however far the log is trimmed. The first fix compared entries only as a leader sent them. It missed a disk with later terms, and let a snapshot overwrite one without a trace.

Nothing on the disks says whether a restore was meant. But the guide's ends with a rebuild of the twin, which the log records. So a replica gives way only to a history with a later rebuild or override than its own.
Otherwise both wait, and status names them. After a mistaken restore the real disks can thus come back one at a time; each used to set its log aside.
Files that are set aside are no longer deleted on a low disk, or replaced by the next.

A log that is not known to have lost entries refuses a checkpoint whose position it has gone by without an entry there.

**Cost.** A field in a snapshot's roster and one between replicas, which an older program passes over. A disk from after the backup that returns before the twin's rebuild has begun waits until then.
`*.astray` files take room until an operator deletes them. After an override, and until the rebuild, such a checkpoint is loaded, and vouches for nothing.

**Tests.** `internal/log/shard/restore_test.go`, `TestALogThatAnOverrideGaveUpIsKeptOnAFullDisk` beside it, and `TestACheckpointFromBeforeARestoreIsNotLoaded` in the simulator.
