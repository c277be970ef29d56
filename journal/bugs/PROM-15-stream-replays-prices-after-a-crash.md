# PROM-15: A stream that opened after a crash gave prices from before it

**Fixed.** It was so at 03d6772 too.

**How it showed.** A region restarted in a cut, and had not been told to resume. In 2 restarts of 5, a stream that was opened there gave publications that were up to 10 s old, under old epochs.

**Cause.** A tail begins at the head of the first replica that answers. One that has just started has its head where its disk last noted a commit, and applies the rest once there is a leader.

**Fix.** A replica begins no tail until it has applied an entry that the present leader wrote (`Extent.Dated`). The tail asks the next one at once.

**Cost.** A stream that opens while its log has had no leader since a start begins at the first poll after it has one, as for a log that is out of reach.

**What is left.** A replica that is catching up with a living leader, or has woken from a freeze, can still begin a stream in the past. See [PROM-12](PROM-12-stream-gives-older-epoch.md).

**Tests.** `TestNoStreamBeginsAtAReplicaThatHasJustStarted` in internal/gateway/watch, and `TestAReplicasHeadIsDatedUntilItHearsALeader` in internal/log/shard. On real processes it then showed in none of 5 restarts.
