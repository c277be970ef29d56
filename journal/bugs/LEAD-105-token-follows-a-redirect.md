# LEAD-105: A token follows a redirect, or gets into a message (also REV-103, USER-111)

**Fixed.** Found at 263c8dce, by a review against `net/http` and by a test of plain use.

**How it shows.** An address answered 302, and the host that it named got the bearer token. A token with its file's line end made a healthy cluster look dead, and Python put it in its error.

**Cause.** Two `RoundTripper`s added the token on every hop. Nothing trimmed or checked a token, so the HTTP library's refusal of the header was taken for a node's silence.

**Fix.** `internal/caller` is the one place that adds a token, and its clients follow no redirect. It and Python's `Caller` trim a token, and refuse a malformed one at once without quoting it.

**Cost.** An address that only redirects to the cluster no longer works.

**Test.** `TestATokenIsCleanedAndFollowsNoRedirect` in internal/caller.
