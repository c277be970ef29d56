# SEC-8: Answers that are not taken are not charged

**Open.** Found at 03d6772.

**How it shows.** With eight HTTP/2 connections and a window of zero, 4,366 requests for a list of caps of 270 KB grew a node by 1.9 GiB. 8,000 streams that were not read grew it by 0.9 GiB.

**Cause.** Such a request is charged 16 KiB whatever its answer, and the whole answer is kept while it waits. A stream keeps a batch of about 300 publications.

**Tried.** Nothing yet.

**To try.** Hold about three times an answer's size for the calls that don't charge their own, and hold a stream's batch while it is sent.

**Shown by** `TestAnswersThatAreNotTakenAreCharged` in internal/gateway. It covers the list of caps, and not the streams.
