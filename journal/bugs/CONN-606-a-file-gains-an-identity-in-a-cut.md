# CONN-606: A file gains an identity in a cut

It is open, and [a script](../../test/openbugs/files/CONN-606-a-file-gains-an-identity-in-a-cut) shows it. No fix has been tried.

**Found by** a check of the connectors' fixes on real processes.

**How it shows.** In a cut a file goes to one region. Its mapping gains an `identity`, or has one and gains `events` (`EVENTS=1`), and it goes to the other: 20 rows count as 40, with no warning.

**Cause.** `checkUnsent` and `claim` in internal/connector/trace ignore that the region is cut off. It is the cause of CONN-207.

**A possible fix.** Wait for the other region unless `--without-other-region` is given. Every new file with an identity would then wait in a cut.
