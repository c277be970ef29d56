# REV-105: Answers were larger than a gRPC client takes

**Found** by a review of the code, at 263c8dce.

**How it showed.** A page of `ReadArea` had 4,360,007 bytes, and a default client got `RESOURCE_EXHAUSTED`.

**Cause.** Pages were bounded only by count.

**Fix.** **In part.** Pages of scans and areas end at 3.5 MiB. An area's `top`, a cell's listing and the listing of policies can still be over 4 MiB. See [PRICE-107](PRICE-107-no-scan-passes-a-large-step.md) for the rest of that change, and its cost.

**Test.** pages_test.go in internal/gateway.
