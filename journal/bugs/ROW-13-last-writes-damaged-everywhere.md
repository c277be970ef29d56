# ROW-13: damage to the last writes of every replica looks like a crash

This has no fix, and breaks no promise, as it is outside what they assume: that a disk keeps what it has synced, and that a region loses one at a time.

**How it shows.** An entry is acknowledged, all replicas stop, and the bytes of that write and all after it are then lost on every disk that had them. The log goes on without the entry, and nothing in the region says so.

**Why no fix can exist.** Take two runs. In one, the power fails during that write, so that nothing is acknowledged. In the other, the write is acknowledged, and damage later leaves each disk exactly as the first run does.
The region must go on by itself after the first, as after any crash, and can't tell it from the second. A further write before the ack, such as a mark of the commit, only moves the place: damage can take that too.

**What is done.** Damage that spares any later record of a commit is found, and the log waits: see [the format](../../docs/formats/log.md).
The twin is the only other witness. If the entry had crossed, the region's watermark [doesn't pass it](LOG-13-forgotten-override-in-a-cut.md), and status asks for the rebuild that brings it back. So only what had not crossed is lost, as when a region loses every disk.

**Test.** `TestTheTwinShowsThatEveryReplicaHasLostItsLastWrites` in `internal/log/shard`.
