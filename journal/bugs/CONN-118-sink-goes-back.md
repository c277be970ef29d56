# After retention a sink wrote old prices again

**Found** by the check of the connectors on a real broker.

**How it showed.** A consumer got 63 older publications.

**Cause.** An emptied range looked like a new one.

**Fix.** See [the design](../sink-by-topic.md).

**Cost.** A cell's last publication may be repeated.

**Test.** `TestTheSinkGoesByItsTopic`.

**Open.** On a wholly expired topic, the sink repeats what its bookmark doesn't cover, since it might otherwise drop publications (PRICE-301). `TestASinkWithNoBookmarkRepeatsNothingOnAnExpiredTopic` shows that.
