# LOAD-4: a node at 0 bytes could never free its own disk

**Fixed.** Found at 03d6772, and fixed in three steps: for one full node, for a cut that outlasts the disks, and for nodes that get to their last bytes all the same.

**How it showed.** Eighteen minutes after the load had ended, a node that its own data had filled still had 0 bytes free, though the others held half as much.

**Cause.** Everything that freed room needed a write first. A log can't open without copying its last segment, and each try left that copy behind.

**Fix for one node.**

- The others trim without it ([LOAD-1](LOAD-1-dead-node-stops-trimming.md)), and a leader no longer keeps the log for a replica that is short of room. So all that the node holds becomes outdated.
- When its next checkpoint doesn't fit, it gives up the one that it has, if two other nodes hold one that is `--replace-after` later and one of them runs the range. That needs no write. The two latest copies can never be given up so.
- A log leaves the last 32 MiB free, so that it can be opened. If a leader's snapshot doesn't fit, the entries that it replaces are deleted first. An open that fails removes its copy.

**Cost.** A log replica stops 32 MiB earlier, and asks for the free space at each flush. A range has two checkpoints until the node has room again, which in a cut is after the drain.

**Two nodes, or all.** They got there by a cut. Events are refused in time, but prices and empty entries go on, and nothing was trimmed until the twin's whole backlog had been merged. No fixed amount of room is enough for that, least of all beside a twin with larger disks.

The log was kept only to compare its events with the twin's. But the twin makes the same comparison as it merges ours, and where it finds no clash, our dedupe records give the same verdicts as our copies. So (`internal/log/replication/release.go`):

- A receipt says how far the twin has merged the log without a clash with an entry that we have yet to merge. Neither side says or believes that in a doubt, until [what was logged again has crossed](LOAD-7-released-before-the-repeats-crossed.md), or if either has lost entries.
- The leader puts that in its entries, and a replica that is short of room trims to there, if the checkpoints are past it. Each region's merging makes room for the other's. The ledger at that point is found by reading the log again, so it works after a restart.
- A log that is cut off rests once most of its replicas have under half the reserve free, if it is itself what fills them. It wakes when it hears the twin.
- A leader merges only what a majority has room for, and near the end only a part of that at a time. It went by its own disk, and filled its followers'.

On real processes, with 168 MiB of log and 175 MiB free on all six nodes at the heal, the drain stood still before this. Now it was over in 30 s, and a recount of 69 million events was right.

**What that costs.** In a cut that has filled the disks, prices stop with 256 MiB free, and not with 32, and so do operators' orders to that log. A finite disk can't log prices for ever, so they stop in either case; this way they start again by themselves. What is trimmed early is read once more.
A twin that loses, by an override, what it had merged in such a drain can't be sent it again, and must be rebuilt; after an ordinary trim that is so too, but later. There are four new fields, of which `Entry.released` waits for version 3.

**Two nodes at their last bytes.** If two of three nodes have no room to open their log, it has no majority, so nothing is trimmed and neither has two ahead of it. Either could only make room by deleting one of the last two copies.
There were two ways to get there.

- Something else takes the room. No threshold can prevent that, so a node whose logs are over 256 MiB holds as much in [a ballast file](LOAD-2-copies-fill-the-reserve.md), and deletes it once under 64 MiB is free. That is the room with which a resting log begins its drain.
  At first it was held however little was free, and a small disk that had mended then refused events for the ballast's sake. Now it is given up before events could need it.
- The drain stands still though the twin is heard, so the log didn't rest. A cut in one direction does that, and a new test of it left all three nodes at their last bytes for good.
  Now a log that has too little room to merge also rests, unless the point to which it could be trimmed has moved within two rounds of checkpoints, or the twin has a new leader.
  The same test then found a stall in the drain. An early trim had freed enough for a few events, one of which clashed with the twin's of that moment, and so pinned the log behind the whole backlog. A replica that trims early now needs twice the reserve free to take events. To refuse them all through such a drain would hurt large disks, which trim early for the sake of their snapshots.

**What is left** needs more disk, and no rule can supply it. Nothing is lost, and the log goes on when it is given room.

- An identity was reused in the two regions, with more of the backlog between the two versions than there is room for. The copy is then kept, since dropping it could lose the other version.
- The snapshot, with the identities of the whole cut, is larger than the room that is left.
  Of five seeds of the one-way cut, one drained in 10 s and met this a minute later: its identities and checkpoints alone had outgrown the 400 KiB disks.
  So did two more of six, later. The cut is not the cause: with none, that seed's traffic fills the disks by 210 s, as an hour of prices gathers in the checkpoints. `TestTheBacklogOfAOneWayCutDrainsOnFullDisks` holds four to mending first, and all six did.
- Another program goes on taking whatever is freed.

**Test.** `TestANodeThatItsOwnDataHasFilledMendsByItself`, `TestTwoNodesThatTheirOwnDataHasFilledMendByThemselves`, `TestARegionMendsAfterAOneWayCutThatOutlastsItsDisks`, `TestALogThatOutgrowsOneDiskIsTakenUpAgain` and `TestRegionsMendAfterACutThatOutlastsTheirDisks` in `internal/harness/sim`, `release_test.go` in `internal/log/shard`, and `room_test.go` in `internal/log/wal`.

**What is left has a marked test.** `TestADrainOnFullDisksPassesAReusedIdentity` and `TestPricesGoOnInACutThatOutlastsTheDisks`. The large snapshot has none.
