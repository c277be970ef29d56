# PRICE-703: A file's claim of its reading expires before the file's own

**Fixed.** Found by a test of the fix for CONN-603, which had caused it.

**How it shows.** After `--max-age` of runs under one `--source`, the file was taken for version 4's, and 20 rows counted as 40 in a cut.

**Cause.** Only the first run stored that claim.

**Fix.** Every run renews it.

**Cost.** One question at each run.

**Test.** `TestEveryRunRenewsTheClaimOfAFilesReading` in internal/connector/trace, which fails without the fix.
