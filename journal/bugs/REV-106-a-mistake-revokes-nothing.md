# REV-106: A mistake in `revoked` revoked nothing

**Found** by a review of the code, at 263c8dce.

**How it showed.** With a byte order mark, in UTF-16, or with a comma after its ID, a revoked token stayed good.

**Cause.** The file was split as raw bytes, and any word was taken for an ID.

**Fix.** It is decoded as users' other files are, and a word that is no ID is an error. See [USER-108](USER-108-revoked-file-with-a-mark.md) for the rest of that change, and its cost.

**Test.** Those of internal/platform/security/revoked_test.go.
