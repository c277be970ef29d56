# USER-111: A token with a line end made a cluster look dead

**Found** by a test of plain use, at 263c8dce.

**How it showed.** A healthy cluster seemed not to answer, and Python put the token in its error.

**Cause.** The HTTP library's refusal of the header was taken for a node's silence.

**Fix.** A token is trimmed, and a malformed one is refused at once without being quoted. See [LEAD-105](LEAD-105-token-follows-a-redirect.md) for the rest of that change, and its cost.

**Test.** `TestATokenIsCleanedAndFollowsNoRedirect`.
