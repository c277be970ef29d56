# USER-117: A token's prefix refused a file whose identity has that prefix

**Found** by the check that followed the guides as a user.

**How it showed.** send said that the token may write only as dispatch/.

**Cause.** A file's claims were kept under its digest, which no prefix admits.

**Fix.** The refusal names the prefix to add, and `--source`. To keep the claims under the token's prefix was tried, and hid files: see [CONN-1053](CONN-1053-a-confined-token-hides-a-file.md).

**Cost.** None.

**Test.** `TestATokenThatAdmitsAFilesIdentityCanSendIt`.

The control of the script that found it issues a write token with no prefix, which now takes `--any-source`. That test replaces it: it sends under both tokens, wants success, and recounts.
