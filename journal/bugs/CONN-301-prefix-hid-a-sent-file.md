# CONN-301: A token's prefix hid that a file was sent

**Found** by the check of this version's fixes.

**How it showed.** 200 of 100 records counted.

**Cause.** The fix of USER-117 moved the claims even for a token that admits file-.

**Fix.** Only a token that doesn't had them moved, and since [CONN-1053](CONN-1053-a-confined-token-hides-a-file.md) none has.

**Cost.** None.

**Test.** `TestATokenThatAdmitsAFilesIdentityCanSendIt`.
