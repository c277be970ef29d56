# CONN-1053: A confined token hid that a file was sent

**Fixed.** Found by a check of the connectors' fixes on real processes.

**How it showed.** 20 rows counted as 40, under two identities whose prefixes one token had, or under none and then one with two tokens.

**Cause.** The fix of USER-117 kept a file's claims under the token's prefix.

**Fix.** That is taken out: the claims are always under the file's own source. A token that doesn't admit it is refused, as at 263c8dce, and the refusal now names both ways on.

**Cost.** Such a token needs the prefix `file-` too, or the file a `--source`.

**Test.** `TestATokenThatAdmitsAFilesIdentityCanSendIt`, which failed without the fix.
