# LOG-10: Rebatched resends in many of the twin's entries slow the merge

**Open.** It is what is left of [LOG-1](LOG-1-rebatched-resend-stops-the-merge.md), and is fixed in part.

**How it shows.** In a cut, many sources send an event at a time to the east, and then each resends its events to the west in one batch, in a request of its own.
With 320,000 first copies, 40 such requests were sent in 0.8 s and took 20 s to merge. The time grows with the product of the two numbers. Both regions take events meanwhile and nothing is miscounted, but reads in the east are partial.

**Cause.** A study reads our log once for one of the twin's entries. Once the first copies outgrow the cache, at about 250,000 batches, the next entry reads it all again.

**Fixed so far.** A full cache keeps the copies that the twin's next entries will need (`makeRoom` in log/shard/copies.go), so they share one reading.
`TestResendsInManyOfTheTwinsEntriesShareOneReadingOfTheLog` shows that. It changes only what is cached, and no verdict.
On real processes, with 640,000 first copies and 150 such requests, the regions drained 9 s after the heal. Without it they had not after 100 s.

**What is left.** It looks about 95,000 events ahead, whether or not we have copies of them. So the log can still be read once for every so many of the twin's events, if resends are scattered among them.

**To try.** Look further ahead by counting only the events that the dedupe table has. To end it for every shape, a record would have to say where in its entry its span lies.

**Shown by** `TestResendsAmongManyOtherEventsShareOneReadingOfTheLog` in internal/log/shard.
