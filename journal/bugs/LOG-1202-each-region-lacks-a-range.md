# LOG-1202: If each region has lost a range, neither can be rebuilt

**Open.** It is what the fix of [LOG-1201](LOG-1201-a-rebuild-empties-the-last-copy-of-a-range.md) leaves, and was found with it.

**How it shows.** Three nodes of each region go back to old disks, and they held every copy of some ranges. Both rebuilds are refused. Nothing is deleted, and the latest disks of either region, or a restore, are the way out.

**Cause.** A rebuild copies every range in one direction. A checkpoint is a position in its own region's logs, and one in the twin's only while those are a copy of them.

**What was looked at.** To copy one range between two open logs needs a position in one that has the same events as a position in the other. Under load there may be none, as each merges the other's entries late. So both would have to be drained first, which a refused log can't be. That was not built.

**Test.** `TestRegionsThatEachLackARangeAreMended` is marked.
