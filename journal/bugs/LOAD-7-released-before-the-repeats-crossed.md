# LOAD-7: a copy was trimmed early though its clash had yet to cross

**How it showed.** In a script, after the fix of [LOAD-4](LOAD-4-full-node-never-mends.md); no release had it. An override gave up a batch in the east, and its disks later came back. The west, short of room, had taken another version of it.
The west then merged the east's changed event as an echo, so it lost an acknowledged event that the east counted.

**Cause.** The east holds back its release for a clash until the west's position is past the east's own version. But the west had passed over that entry, and would get it only with the repeats, behind the whole backlog.

**Fix.** A log releases nothing until the twin has merged all that it has logged again.

**Cost.** A drain that follows the return of an older history makes no room for itself, and may need larger disks.

**Test.** `TestACopyIsKeptForAClashWithWhatARefusedTwinHasYetToHandOver` in `internal/log/shard`.
