# PRICE-102: A scan misses prices, and doesn't say so

**How it showed.** A test on real nodes kept the cursor of an empty range until later publications had expired. No page said `skipped`.

**Cause.** That cursor's times are zero, so it was taken for none. Likewise a cursor didn't say which filter it had been read under, so a wider one missed what it had passed.

**Fix.** A cursor's `since` tells it from none. It carries its filter, and a wider one refuses it. A stored cursor without a filter is taken as before.

**Cost.** A Kafka sink whose `--zone` changes needs an empty topic.

**Tests.** `TestTheCursorOfAnEmptyRangeIsToldWhatHasExpired` in internal/pricing/history, and `TestACursorIsRefusedUnderAWiderFilter` in internal/gateway.
