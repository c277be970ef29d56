# LOAD-4: a node at 0 bytes could never free its own disk

**Open.** Found at 03d6772, and fixed for one full node, but not for two.

**How it showed.** Eighteen minutes after the load had ended, a node that its own data had filled still had 0 bytes free, though the others held half as much.

**Cause.** Everything that freed room needed a write first. A log can't open without copying its last segment, and each try left that copy behind.

**Fix.**

- The others trim without it ([LOAD-1](LOAD-1-dead-node-stops-trimming.md)), and a leader no longer keeps the log for a replica that is short of room. So all that the node holds becomes outdated.
- When its next checkpoint doesn't fit, it gives up the one that it has, if two other nodes hold one that is `--replace-after` later and one of them runs the range. That needs no write. The two latest copies can never be given up so.
- A log leaves the last 32 MiB free, so that it can be opened. If a leader's snapshot doesn't fit, the entries that it replaces are deleted first. An open that fails removes its copy.

**Cost.** A log replica stops 32 MiB earlier, and asks for the free space at each flush. A range has two checkpoints until the node has room again, which in a cut is after the drain.

**What is left.** If two of three nodes are full, their log has no majority, so nothing is trimmed and neither has two ahead of it. They wait until one is given room, and nothing is lost.
Either could only make room by deleting one of the last two copies. `TestTwoNodesThatTheirOwnDataHasFilledMendByThemselves` shows it.

**How they get there.** By a cut that outlasts the disks. Room is already held back for mending: events are refused while the reserve and as much again as the region's own backlog are free. But prices and empty entries go on, and can't be trimmed either.
In the simulator, with 500 KiB on all six nodes and a reserve of 128, the regions mended after cuts of 40, 50 and 60 s, and not after 70, 80 and 100. With 200 to 500 KiB on two or three eastern nodes, none of ten runs mended after two minutes.
`TestRegionsMendAfterACutThatOutlastsTheirDisks` shows that.

**Why more room held back doesn't end it.** Nothing is trimmed until the twin's whole backlog has been merged, so that is what the room must hold, and no fixed amount, such as a ballast file, is enough for every cut.

- To keep the room from its own prices, a region would have to stop them, with much of its disk still free, in a cut that might end the next second. Prices are promised to go on when events are refused.
- Even that would leave a twin with larger disks, whose backlog a region can neither see nor limit in a cut.

**To try.** Merge without keeping the whole backlog: drop the twin's entries from the middle of the log once they are checkpointed, or move this region's own entries of the cut aside, so that the log can be trimmed past them. Either changes the log's format.
A few bytes would also have to be held back for the election and the first entries.

**Test.** `TestANodeThatItsOwnDataHasFilledMendsByItself` and `TestALogThatOutgrowsOneDiskIsTakenUpAgain` in `internal/harness/sim`, and `room_test.go` in `internal/log/wal`.
