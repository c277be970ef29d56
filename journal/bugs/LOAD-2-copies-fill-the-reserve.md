# LOAD-2: copies of checkpoints filled a disk to its last byte

**How it showed.** Half a minute after a node died, a survivor had 0 bytes free, with nothing sent, and its logs stopped. A rescale seemed to do the same.

**Cause.** A keeper whose source is silent turns to the other replica, which shares almost no pieces with it. It fetched all its ranges at once, and never looked at the free space. What it had fetched stayed pinned after the write failed.

**Fix.** A transfer starts only if there is room for it beside those under way (`internal/state/checkpoint/room.go`). A move leaves the whole reserve, and ends if something else takes its room.
A copy that restores a range's third, or second, can't wait for that, as the logs wait for it and fill the disk up to the reserve. It borrows a quarter of what is free in each three rounds, and never the last 64 MiB.
A keeper's copy of an ordinary round only has to fit. A node that is into its reserve empties packs that waste a ninth, not two thirds, so that what a copy replaces comes back. A full disk unpins what was fetched.
Status warns of a node that couldn't copy again all that it keeps, and the sizing guide counts that.

**Cost.** A move to a node without room waits until it has some. On a short disk a keeper takes minutes to switch, and the region may refuse events meanwhile.
A disk whose free room is only a few percent of what it keeps may not finish switching until the dead node returns or it is given room, since no pack then wastes enough to be emptied.

**Test.** `TestAKeeperThatLosesItsSourceSwitchesAsRoomAllows` and `TestAMoveWaitsForRoomAboveTheReserve` in `internal/state/checkpoint`.
