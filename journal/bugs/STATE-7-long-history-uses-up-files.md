# STATE-7: A long `--history` runs every node out of open files

**Open.** Found at 03d6772.

**How it shows.** A node keeps a file open for each checkpoint of the history: up to 18,000 a day among three nodes. The shipped unit allows 65,536. Sends then get 503, in both regions at once.

**Cause.** A pack stays open for its life, and packs are merged only when they are mostly waste.

**Tried.** Nothing yet.

**To try.** Open packs on demand, with a small cache.

**Shown by** `TestOpenFilesDoNotGrowWithTheHistory` in internal/state/checkpoint.
