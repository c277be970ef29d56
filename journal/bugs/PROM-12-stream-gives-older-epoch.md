# PROM-12: A stream gives an older epoch than reads have returned

**Open.** Found at 03d6772.

**How it shows.** A client reads and also watches. A node wakes from a freeze, and its stream gives a price that is 6 s old, under an epoch that reads have left behind.

**Cause.** A stream gives every publication in the order of the log, however far behind it is.

**Tried.** Nothing yet.

**To try.** Skip a publication whose epoch the node knows to be over. One that doesn't know yet would have to ask first.

**Shown by** `TestAStreamGivesNoEpochThatReadsHaveLeftBehind` in internal/gateway. On real processes, the scenario `stream_trails` of test/promises.
