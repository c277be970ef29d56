# USER-108: A mistake in `revoked` revokes nothing, in silence (also REV-106)

**Fixed.** Found at 263c8dce, by a test of plain use and by a review.

**How it shows.** With a byte order mark, in UTF-16, or with a comma after its ID, a revoked token stayed good.

**Cause.** The file was split as raw bytes, and any word was taken for an ID.

**Fix.** It is decoded as users' other files are. A word that is no ID stops a start; a running node names its line in status, obeys every ID that it can find, and ends no revocation.
`tokens.pub`, `--ca` and Kafka's credentials are decoded too. The embedded etcd opens `ca.pem`, `node.pem` and `node.key` by itself, so a mark in those is an error that names it.

**Cost.** A note in the file, which worked by accident, must now start with `#`. At first any note stopped a start, which a test of the fix on real processes found (CONN-305).

**Tests.** Those of internal/platform/security/revoked_test.go; `TestSecuredCluster` in test.
