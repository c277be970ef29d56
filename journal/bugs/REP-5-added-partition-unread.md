# REP-5: An added partition was unread for five minutes

**Fixed.** Found at 49e901c7.

**How it showed.** It was unread for 292 s, with a lag of 0.

**Cause.** The client asked for metadata every 5 minutes, and the lag covered only partitions with a commit.

**Fix.** It asks every 5 s. The lag also covers partitions that no connector has.

**Cost.** A request for one topic's metadata every 5 s.

**Shown by** `TestTheKafkaSourceReportsWhatItPassesOverAndWhatIsLeft`.
