# LOG-10: Rebatched resends in many of the twin's entries slowed the merge

It was what was left of [LOG-1](LOG-1-rebatched-resend-stops-the-merge.md).

**How it showed.** In a cut, many sources send an event at a time to the east, and then each resends its events to the west in one batch, in a request of its own.
With 320,000 first copies, 40 such requests were sent in 0.8 s and took 20 s to merge. The time grew with the product of the two numbers. Both regions took events meanwhile and nothing was miscounted, but reads in the east were partial.

**Cause.** To find one copy, a study read the whole entry that holds it. Once the first copies outgrew the cache, at about 250,000 batches, each of the twin's entries read them all again.

**Fix.** Neither part changes a verdict.

- A full cache keeps the copies that the twin's next 95,000 events will need (`makeRoom` in log/replication/copies.go). On real processes, with 640,000 first copies and 150 such requests, the regions drained 9 s after the heal. Without it they had not after 100 s.
- That left resends that lie further apart. So an entry that is read a second time is outlined (log/replication/outline.go): it is cut into parts of 8 KiB, each with a checksum and a two-byte tag for each span. A copy is then read with its part alone.
  An entry is read whole again only once its parts have cost as much as that, so the work is in proportion to the copies that are wanted, however they are scattered. A part that fails its checksum is not used: the whole entry is read, and the log's own checksum decides.

**Cost.** Until the merge has caught up, a leader keeps a little over two bytes for each span of the entries that it has read twice, and 48 for each part. That is beside its cache, and charged to no client; the dedupe table has ten for each span.

**Test.** `TestResendsInManyOfTheTwinsEntriesShareOneReadingOfTheLog`, `TestResendsAmongManyOtherEventsShareOneReadingOfTheLog` and `outline_test.go` in internal/log/shard.
