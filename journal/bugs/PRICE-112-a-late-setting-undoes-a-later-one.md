# PRICE-112: A late copy of a setting dropped the price history

**Found** by a test of prices on real processes, at 263c8dce.

**How it showed.** A paused node woke, and the history went from 72 h back to 5 s. A cell lost 7 of its 8 publications.

**Cause.** A request that changed nothing was not remembered, and none said which settings it had seen.

**Fix.** The clients send `if_version` and `expires_ms`. A request with no version has its ID stored, and may not shorten a history. See [OP-109](OP-109-a-late-setting-drops-the-history.md) for the rest of that change, and its cost.

**Test.** `TestALateCopyOfAChangeOfSettingsDoesNothing`.
