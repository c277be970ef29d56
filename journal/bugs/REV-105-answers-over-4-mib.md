# REV-105: Answers were larger than a gRPC client takes

**Found** by a review of the code, at 263c8dce.

**How it showed.** A page of `ReadArea` had 4,360,007 bytes, and a default client got `RESOURCE_EXHAUSTED`.

**Cause.** Pages were bounded only by count.

**Fix.** Pages of scans and areas end at 3.5 MiB. Listings of caps and policies are abridged to fit. An area's `top` and a cell's listing have no pages, and a cut one would pass for whole, so over gRPC they are refused as `too_large`. So is a read that could never fit in a node's request memory. See [PRICE-107](PRICE-107-no-scan-passes-a-large-step.md) for the rest of that change, and its cost.

**Test.** pages_test.go and too_large_test.go in internal/gateway, and `TestAListingFitsADefaultGRPCClient` in internal/policy/register.
