# EDGE-11: The sink never started if a partition's last offset held no record

**Fixed.** Found at 03d6772.

**How it showed.** A tool had deleted a key in a transaction. The sink then wrote nothing, and said nothing.

**Cause.** It reads its topic before it writes, and waited for a record at each partition's last offset. A marker is none, and compaction may have removed one.

**Fix.** When a poll brings nothing for a second, it fetches from each unread partition's leader itself, and goes past the offsets that the answer shows to be empty.
Silence alone is not taken for the end: with a slow broker the sink would then write an older price over a newer one.

**Cost.** A second at the start, for such a topic.

**Shown by** `TestTheSinkStartsThoughAPartitionEndsInAMarker`. No test has a compacted end. In one run outside the tests, compaction had removed six aborted records before the last marker, and the sink started.
