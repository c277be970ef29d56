# OP-1951: A namesake that was refused still takes the name

**Open.** Found by a check of the partial fix for OP-1401, on real processes. 503877a2 has it too.

**How it shows.** A second process was refused eight times, and then took the name in a stall of 8 s. The real node exited. That was in 2 runs of 2.

**Cause**, by reading. The coordinator's census deletes stale entries, so the rule of OP-1401 isn't reached. No further fix has been tried.

**Test.** Its script in test/openbugs/record.
