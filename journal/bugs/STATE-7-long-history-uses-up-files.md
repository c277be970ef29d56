# STATE-7: A long `--history` ran every node out of open files

**How it showed.** A node kept a file open for each checkpoint of the history: up to 18,000 a day among three nodes. The shipped unit allows 65,536. Sends then got 503, in both regions at once.

**Cause.** A pack stayed open for its life, and packs are merged only when they are mostly waste.

**Fix.** Only the latest 256 packs stay open. A read of an older one opens it for itself. If the process is out of files just then, the read fails, but the pack is not taken for damaged.

**Cost.** An open and a close for each such read. Among three nodes with the default history there are next to none.

**Test.** `TestOpenFilesDoNotGrowWithTheHistory` and `TestAPackThatCannotBeOpenedForWantOfFilesIsNotDamaged` in `internal/state/checkpoint`.
