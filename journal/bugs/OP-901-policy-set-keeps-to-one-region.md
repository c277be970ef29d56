# OP-901: `policy set` doesn't turn to the twin of a region with no majority

**Open.** Found by a check of the fixes to orders, on real processes. 263c8dce has it too.

**How it shows.** With two of the east's three nodes dead, the command times out at the third, though the west would store the policy. With `--region west` it succeeds.

**Cause.** Not traced. Its last failure is the east's `unavailable`, which says that the change may or may not be stored.

**Test.** `TestPolicySetTurnsToTheTwinOfARegionWithNoMajority` in test.
