# LOAD-8: short logs took twice their room, and a client was refused for it

**How it showed.** The first trials of [LOAD-1](LOAD-1-dead-node-stops-trimming.md) and [LOAD-3](LOAD-3-full-node-is-never-replaced.md) passed or failed by chance, with their client at its share of the checkpoints.

**Cause.** Their disks have about 210 and 180 MiB above the reserve. Four logs that needed about 20 MiB took 43 to 65 of that: each reserved its last segment of 8 MiB whole, and could delete its first only whole.
A client's share goes by what is free, so the outcome hung on where the four segments stood.

**Fix.** With under 1 GiB free, a segment ends at an eighth of its log, between 1 and 8 MiB.

Emptying packs sooner, before the reserve is reached, was tried too. It made little difference, and was left out.

**Cost.** On such a disk, a short log makes up to eight times as many files, and writes its snapshot more often. No format changed.

**Test.** `TestAShortLogOnATightDiskTakesLittleMoreRoomThanItsEntries` in `internal/log/wal`.
