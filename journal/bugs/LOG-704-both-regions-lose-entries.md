# LOG-704: After both regions lose entries, events count twice

**Fixed.** Found by a test of the fix for [REC-6](REC-6-a-rebuild-drops-the-twins-events.md) on real processes.

**How it showed.** The east's log 0 and the west's log 1 go back to copies. After both rebuilds, 5 or 6 of 16 ranges refuse. Status then asks for `abandon --lost-entries`, after which 16, 20 and 22 of 80 events counted twice, in reads that say `may_count_twice`. Nobody had resent any.
Before that fix, one run had 9 count twice and 10 lost.

**Cause.** Every copy of those ranges in the region that stays had counted entries that its log then lost. The twin gave the same events back, its own as a tail and the others by handing over, and the feed gave them to those copies again.
Such a copy is usually thrown away in a rebuild. Here it is the only one.

**Fix.** A span that is given back bears the commit time that it had (`Span.LostAt`). A range that strays notes how far it had read each region (`Position.Counted`), and the feed leaves out the spans up to there.
The note is in the range's checkpoints, so a region that is refilled from those has it too. It goes once a sound copy clears the range.

| option | why not |
|---|---|
| Go back to a checkpoint from before the loss | The region's other logs have been trimmed past it |
| A list of commit times in the entry, and not in each span | The twin splits the spans into fresh ones and echoes, so each step would have to carry the list along |
| Give nothing back that a range may have counted | That is REC-6's loss, for the ranges that had not |

**What stays.** Those ranges still refuse until the operator accepts them, as the guarantees say. A sender's own resend of an entry that never crossed can't be told from a new event, since a count has no identity.
The note names no history. If a third one gives back earlier commit times meanwhile, the copy passes over those too, and then differs from any sound one.

**Cost.** Eight bytes in each span that is given back, under a new bit, and two optional fields in a checkpoint's positions. Earlier data opens unchanged.

**Test.** `TestEventsThatEachRegionHoldsOfTheOtherCountOnce` in the simulator. It was seen to fail without the mark on a tail, without that on a handover, and without the checkpoint's fields. On real processes all 80 events now count once, after one rebuild.

A run with trimmed logs left both regions down. That is [LOG-1201](LOG-1201-a-rebuild-empties-the-last-copy-of-a-range.md).
