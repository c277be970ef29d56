# REV-101: One large step blocked a range's history

**Found** by a review of the code, at 263c8dce.

**How it showed.** After a cap lowered 140,000 prices of a range, every node refused that page as `overloaded`, and `export` failed.

**Cause.** A cursor was a commit time, so no page could end within a step.

**Fix.** A cursor names the last cell of a step that it has begun. See [PRICE-107](PRICE-107-no-scan-passes-a-large-step.md) for the rest of that change, and its cost.

**Test.** `TestAPageEndsWithinAStep`.
