# EDGE-18: `compare` failed on equal regions if it outlasted the history

**How it showed.** In `outage_past_age_limit`, with a `--history` of 20 s on starved cores, `compare` took 33 s and exited with 1 (P44, P49).

**Cause.** It chose one end for the windows, and then waited for each region in turn to catch up. By the last read that end had left the history, and the read was refused.

**Fix.** It then compares the windows of a later end. Only after ten such tries does it fail, and says that the totals agree. To pass on the totals alone would hide a difference in the windows.

**Cost.** None.

**Test.** Two cases of `TestCompare` in internal/operator.
