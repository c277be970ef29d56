# PRICE-15: A history answer that is not partial changes later

**How it showed.** With no fault, 28 of 394 answers about the last few tenths of a second changed afterwards. A span that ends in the future is called whole too.

**Cause.** `readHistory` in internal/gateway calls a span whole once the watermark reaches the present. But a publication is dated back to its tick, and may commit up to `lease.CommitWithin` later.

**Fix.** With a time given, an answer is `partial` while the watermark is short of that time plus `CommitWithin`. So that a question about the recent past still gets a whole answer, the node that is asked first waits for that time to come, if it is under 5 s away.
`CommitWithin` had half a lease to spare, and is now the exact bound.

**Cost.** A question about this very moment takes 3.5 s with the default lease, also in a cut. The client libraries allow for that, so as not to take the node for silent. One with no end given is as quick as before, and promises only what had been given out by then.

**Test.** `TestAHistoryThatMayStillChangeIsPartial` in internal/gateway.
