# LOG-37: a disk that handed its events over after a rebuild stranded every range

**How it showed.** In a scripted test. A region was rebuilt after `region abandon`, and then a disk from before returned with events that the twin had not confirmed.
The log took them, and from then on its feed refused a position in the rebuilt log from before that moment. Every range and every checkpoint of the region is at such a position.

**Cause.** The fix of [LOG-31](LOG-31-abandoned-nodes-elect-a-second-leader.md) records as contested the commit times from the override on. A rebuild forgets the override's time, so that was all of them. And a rebuilt log is whole, so it strands a range that it takes for another log's.
It took a disk that had been elected since the fork. The fix of [LOG-36](LOG-36-an-override-from-an-empty-disk.md) extended it to any disk from before an override from an empty one.

**Fix.** `inherit` in internal/log/shard/bequest.go contests nothing unless this incarnation has had an override. A position in the abandoned log is of another incarnation, and is refused for that.

**Cost.** None.

**Test.** `TestADiskThatHandsOverAfterARebuildStrandsNoRange` in internal/log/shard.

**Since then** [admission](../lives.md) has replaced this repair. The tests are now `TestADiskThatReturnsAfterARebuildRejoinsAndStrandsNoRange`, in which the events that the override gave up stay in a declared gap.
