# LOG-2: one resend of many small batches stops a shard for minutes (also SEC-2)

**Fixed.**

**How it showed.** With no fault, one request resent 50,000 batches of one event, taking 18 full pages in turn. The shard's leader froze, and then its successor, to which the gateway had turned.

**Cause.** One long search of a page built its directory, at 5 MB and 5 ms, and the cache held 16 of them. So every lookup built one. A request was always judged in one step. Seqs in a shuffled order also scanned the whole draft each time.

**Fix.** A page gets a directory only once searching it has cost as much as listing it would, and the directory covers the draft and outlives a seal (log/dedupe/directory.go).
The table counts its work. A request that uses up `Tuning.StepWork` goes back to the head of its client's queue, with its remaining spans in order of page, and is answered after its last entry.
That work is charged to the client's turn, so others go first. The merge has the same bound: see [LOG-1](LOG-1-rebatched-resend-stops-the-merge.md).
At first each part also waited for the throttle. Beside another client a quiet shard's rate is about 100 KB a second, so 50,000 batches took from 4.6 s to over the gateway's 5, and were then refused as `unavailable`.
A request now waits for the throttle once, and its client's next one waits until all of it has been earned.

**Cost.** Such a request takes several entries, and so its ack comes later. Ordinary requests take one, as before.

**Tests.** `TestAResendAcrossManyFullPagesIsCheap` and `TestFillingAPageOutOfOrderIsCheap` in log/dedupe. `TestAResendThatTakesFullPagesInTurnIsCheap`, `TestARequestThatTakesManyEntriesGetsOneAnswer`, `TestARequestThatHasBegunDoesNotWaitForTheThrottleAgain` and `TestACostlyRequestDoesNotHoldUpAnotherClient` in log/shard.
