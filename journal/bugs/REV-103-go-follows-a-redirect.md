# REV-103: The Go client followed redirects with its token

**Found** by a review of the code, at 263c8dce.

**How it showed.** An address answered 302, and the host that it named got the bearer token.

**Cause.** A `RoundTripper` added the token on every hop.

**Fix.** `internal/caller` adds it, and follows no redirect. See [LEAD-105](LEAD-105-token-follows-a-redirect.md) for the rest of that change, and its cost.

**Test.** `TestATokenIsCleanedAndFollowsNoRedirect`.
