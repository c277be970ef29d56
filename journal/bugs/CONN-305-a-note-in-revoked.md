# CONN-305: A note in `revoked` kept a node from restarting

**Found** by a test of the fix for USER-108 on real processes.

**How it showed.** With `ID # alice` in the file, status was healthy, and the node exited at its next start. 263c8dce didn't have this.

**Cause.** Since 940679e7 any word that was no ID stopped a start, and status didn't warn of it.

**Fix.** A note may follow `#` (7b7a4ccd). Any other stray word still stops a start, and status names its line. See [USER-108](USER-108-revoked-file-with-a-mark.md) for the rest of that change, and its cost.

**Test.** Those of internal/platform/security/revoked_test.go.
