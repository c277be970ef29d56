# REP-1: The Kafka source passed over expired records in silence

**Fixed.** Found at 49e901c7.

**How it showed.** Retention removed 100 unread records. There was no log line, and the lag was 0.

**Cause.** The client moves to a partition's start by itself, and says nothing.

**Fix.** The source keeps its own positions, and compares them with the partition's start at each fetch, and every 5 s where no record follows. It warns, and counts `expired_offsets_total`.

**Cost.** Two requests for offsets every 5 s.

**Shown by** `TestTheKafkaSourceReportsWhatItPassesOverAndWhatIsLeft`.
