# LOAD-2: copies of checkpoints filled a disk to its last byte

**Open.** Found at 03d6772. Copies no longer fill a disk, but a keeper that is deep in its reserve may never finish switching.

**How it showed.** Half a minute after a node died, a survivor had 0 bytes free, with nothing sent, and its logs stopped. A rescale seemed to do the same.

**Cause.** A keeper whose source is silent turns to the other replica, which shares almost no pieces with it. It fetched all its ranges at once, and never looked at the free space. What it had fetched stayed pinned after the write failed.

**Fix.** A transfer starts only if there is room for it beside those under way (`internal/state/checkpoint/room.go`). A move leaves the whole reserve, and ends if something else takes its room.
A copy that restores a range's third, or second, can't wait for that, as the logs wait for it and fill the disk up to the reserve. It borrows a quarter of what is free in each three rounds, and never the last 64 MiB.
A keeper's copy of an ordinary round needs no loan, but leaves those 64 MiB too: when it only had to fit, the ranges that had switched filled the disk, and no pack could then be emptied.
A node that is into its reserve empties packs that waste a ninth, not two thirds, so that what a copy replaces comes back. A full disk unpins what was fetched.
Status warns of a node that couldn't copy again all that it keeps, and the sizing guide counts that.

**Cost.** A move to a node without room waits until it has some. On a short disk a keeper takes minutes to switch, and the region may refuse events meanwhile.

**What is left.** The old packs come back only as they are emptied, and the ranges that have switched use that room for their rounds. In the package's rig, where the checkpoints are as large as the reserve, a keeper of twelve ranges
switches with three quarters of its reserve free, and not in 100 rounds with half. Its region's logs are not trimmed until the dead node returns or the keeper is given room.

**To try.** Switch at no cost in room, by having the two replicas cut the same pieces.

**Test.** `TestAKeeperThatLosesItsSourceSwitchesAsRoomAllows` and `TestAMoveWaitsForRoomAboveTheReserve` in `internal/state/checkpoint`. `TestAKeeperWithHalfItsReserveSwitchesToo` shows what is left.
