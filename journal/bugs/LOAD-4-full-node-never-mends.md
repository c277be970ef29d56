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

**Test.** `TestANodeThatItsOwnDataHasFilledMendsByItself` and `TestALogThatOutgrowsOneDiskIsTakenUpAgain` in `internal/harness/sim`, and `room_test.go` in `internal/log/wal`.
