# CONN-118: After retention a sink wrote old prices again

**Found** by the check of the connectors on a real broker.

**How it showed.** A consumer got 63 older publications.

**Cause.** An emptied range looked like a new one.

**Fix.** See [the design](../sink-by-topic.md).

**Cost.** A cell's last publication may be repeated.

**Test.** `TestTheSinkGoesByItsTopic`.

A wholly expired topic, which once got repeats, is covered by `TestASinkWithNoBookmarkRepeatsNothingOnAnExpiredTopic`.
