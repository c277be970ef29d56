# USER-117: A token's prefix refused a file whose identity has that prefix

**Found** by the check that followed the guides as a user.

**How it showed.** send said that the token may write only as dispatch/.

**Cause.** A file's claims were kept under its digest, which no prefix admits.

**Fix.** They are kept under the token's prefix and the digest. The identity's own name would not do: two names would miss each other's claims.

**Cost.** Tokens with different prefixes don't see each other's claims.

**Test.** `TestATokenThatAdmitsAFilesIdentityCanSendIt`.

The control of the script that found it issues a write token with no prefix, which now takes `--any-source`. That test replaces it: it sends under both tokens, wants success, and recounts.
