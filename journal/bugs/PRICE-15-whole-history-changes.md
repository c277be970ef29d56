# PRICE-15: A history answer that is not partial changes later

**Open.** Found at 03d6772.

**How it shows.** With no fault, 28 of 394 answers about the last few tenths of a second changed afterwards. A span that ends in the future is called whole too.

**Cause.** `readHistory` in internal/gateway calls a span whole once the watermark reaches the present. But a publication is dated back to its tick, and may commit up to `lease.CommitWithin` later.

**Tried.** Nothing yet.

**To try.** Say `partial` while the watermark is short of the span's end plus `CommitWithin`, whenever a time was given.

**Shown by** `TestAHistoryThatMayStillChangeIsPartial` in internal/gateway.
