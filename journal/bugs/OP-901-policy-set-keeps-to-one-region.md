# OP-901: `policy set` doesn't turn to the twin of a region with no majority

**Fixed.** Found by a check of the fixes to orders, on real processes. 263c8dce has it too.

**How it shows.** With two of the east's three nodes dead, the command timed out at the third, though the west would have stored the policy.

**Cause.** The regions take turns of 2 s to be asked first, by the time for which a request has failed. A round of 4 to 6 s ended in the same region's next turn. Every call of both libraries had that, sends and caps too. With rounds of 4 s the twin was first asked after 62 s.

**Fix.** A round ends its own turn at most, in both libraries.

**Cost.** None on a call that succeeds.

**Tests.** `TestASlowRoundDoesNotUseUpTheTwinsTurn` in client, `TurnTest` for Python, and `TestPolicySetTurnsToTheTwinOfARegionWithNoMajority` on real processes. Each was seen to fail without the fix.
