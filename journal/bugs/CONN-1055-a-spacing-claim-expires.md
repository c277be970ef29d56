# CONN-1055: A growing file's claim of its spacing wasn't renewed

**Fixed.** Found by a check of the connectors' fixes on real processes.

**How it showed.** A file with two events a row was refused in a cut, once its first run's claim had expired.

**Cause.** A run that found the claim stored nothing.

**Fix.** With the rule of [CONN-606](CONN-606-a-file-gains-an-identity-in-a-cut.md), every run renews all of a file's claims.

**Cost.** One reservation at each run.

**Test.** `TestEveryRunRenewsAFilesAgreement`, which fails without the renewal.
