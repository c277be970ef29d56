# SEC-3: a stranger with a made-up token stops a region's writes

**Fixed.**

**How it showed.** Twelve connections repeated a forged token of 4 KB. Another client got 13 of its 100 writes through.

**Cause.** A token's JSON was parsed before its signature was checked, and outside any permit, so hundreds of goroutines competed with the logs.

**Fix.** The signature comes first. Checking a token that the node doesn't know takes a permit, charged to the address, and a stream that waits for it is charged as a stranger's.
Good tokens now stay known while the keys are the same; they were forgotten every 5 s, and would have had to queue behind a stranger at their address.

**Cost.** A token's first request at a busy node waits for a permit.

**Tests.** `TestATokenThatIsNotKnownIsCheckedUnderAPermit` in gateway; `TestAForgedTokensClaimsAreNotParsed` and `TestAGoodTokenStaysKnownWhileTheKeysAreTheSame` in platform/security.
