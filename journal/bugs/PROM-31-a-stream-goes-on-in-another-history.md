# PROM-31: A stream goes on in another history

**How it showed.** It was found by reading, as one of [PROM-30's kind](PROM-30-the-feed-keeps-entries-of-a-lost-history.md#the-rest-of-its-kind). In a test, a stream got one of two publications, and no error.

**Cause.** A node's tail kept only a commit time. A dormant or refused log closes time and has no steps, so the tail moved on with it.
When the abandoned side of an override prevailed, or the log was rebuilt, the tail went on from that time, past steps that it had never read. A mirror would keep such a cell's old price, under a fresh watermark, until its next publication.
A snapshot likewise came from any replica that was past the tail's commit time, in whichever history.

**Fix.** The tail carries its entry's incarnation and override. A replica that has gone on without that entry ends the node's streams, as a trim does, and clients open others.
A replica that has heard no leader says nothing instead, and so does one that gives way during the poll. A snapshot needs a range in the tail's history.

**Cost.** A rebuild now always ends the streams in its region.

The tests are in internal/gateway/watch/branch_test.go. Of the snapshot's check only the comparison has one, in internal/log/feed/position_test.go.
