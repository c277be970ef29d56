# OP-1951: A namesake that was refused still takes the name

**Fixed.** Found by a check of the partial fix for OP-1401, on real processes. 503877a2 has it too.

**How it shows.** A second process was refused eight times, and then took the name in a stall of 8 s. The real node exited. That was in 2 runs of 2.

**Cause.** Each round of the planner drops overdue reports from the census, so the rule of OP-1401 found no holder. Its test ran no round.

**Fix.** The note of a refusal keeps the holder's last report. To keep that in the census would have fed it to the planner. The script now passes.

**Cost.** That of OP-1401.

**Test.** `TestANamesakeThatIsStartedAgainWaitsOutAStall` now runs the rounds, and fails without the fix.
