# LOAD-2: copies of checkpoints filled a disk to its last byte

**Fixed.** Found at 03d6772. Copies no longer fill a disk, the logs no longer take a keeper's room, and a keeper holds room for one range's checkpoint in advance.

**How it showed.** Half a minute after a node died, a survivor had 0 bytes free, with nothing sent, and its logs stopped. A rescale seemed to do the same.

**Cause.** A keeper whose source is silent turns to the other replica, which shares almost no pieces with it. It fetched all its ranges at once, and never looked at the free space. What it had fetched stayed pinned after the write failed.

**Fix.** A transfer starts only if there is room for it beside those under way (`internal/state/checkpoint/room.go`). A move leaves the whole reserve, and ends if something else takes its room.
A copy that restores a range's third, or second, can't wait for that, as the logs wait for it and fill the disk up to the reserve. It borrows a quarter of what is free in each three sweeps, and never the last 64 MiB.
A keeper's copy of an ordinary round needs no loan, but leaves those 64 MiB too: when it only had to fit, the ranges that had switched filled the disk, and no pack could then be emptied.
A node that is into its reserve empties packs that waste a ninth, not two thirds, so that what a copy replaces comes back. A full disk unpins what was fetched.
While a copy waits for room, packs are emptied and swept five times a round. With once, the ranges that had switched used up what came back, and a keeper of twelve with half its reserve had not finished in 100 rounds. It now takes about ten.
The logs wait for the keeper, and merging went on until the leader had 128 MiB free, which left no room for a range of over 64 MiB. Now a log that waits for checkpoints counts the largest waiting copy as written, and merges only what a majority has room for.
Status warns of a node that couldn't copy again all that it keeps, and the sizing guide counts that.

**Cost.** A move to a node without room waits until it has some. On a short disk a keeper takes minutes to switch, and the region may refuse events, and stop merging, meanwhile.
A replaced checkpoint there stays readable for 3 s and not 15, so a slow copy from that node may have to ask again.

**What that left.** A range's new checkpoint must fit beside its old one, above the last 64 MiB: the old one is one of the last two, and is of use only whole.
A keeper that lacked that room already held up its region's logs until the dead node returned or it was given room.
In the package's rig, where the checkpoints are as large as the reserve, keepers of 4, 12 and 24 ranges switch with three eighths of it free. With a quarter they mostly can't follow even a source that lives.

**The ballast.** That room can't be found afterwards, so a node takes it beforehand: an empty file with blocks allocated for its largest checkpoint (`ballast.go`). It deletes the file when a copy waits for room.
One range's room is enough for all, since each switch frees the next one's. A higher threshold would have kept the room from events, but not from prices, merges or another program.
The reserve has 64 MiB of that already, so smaller checkpoints need none. The cost is that much of the disk: with 128 ranges on three nodes, about 1% of the checkpoints.

**Ways round it that were not built.**

- The keeper gives up its old checkpoint first. That leaves one copy on the nodes that run, and the log behind it is gone.
- It runs one range at a time from its own checkpoint. That takes memory that the sizing guide doesn't count, on one of the last two nodes, and a round for each range, while the logs grow.
- The surviving replica goes on from the keeper's checkpoint. The range is then not served while it replays.
- The two replicas cut the same pieces. They would have to cut at the same positions, where now they take turns.

A node takes its ballast only from above the reserve, so a disk that never had room for its data and one more range is simply too small. Status warns of it.

**Test.** `room_test.go` in `internal/state/checkpoint`, where `TestAKeeperWithoutRoomForOneRangeSwitchesToo` needs the ballast, and `TestMergingLeavesAFollowerTheRoomThatItsCopyWaitsFor` in `internal/log/shard`.
