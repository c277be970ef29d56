# OP-1401: A second process with a running node's name takes it in a stall

**Open.** One of its two cases is fixed. Found by a review of the fix for [STATE-8](STATE-8-second-process-takes-a-name.md).

**How it shows.** A refused namesake exits, and its supervisor starts it again. At the real node's first silence of 2.5 s it has the name, and the real one exits when it wakes.

**Cause.** The planner forgot a refusal after 10 s, and took any process for a silent node's successor.

**Fix.** It remembers for ten minutes an address that it has refused for good. That one gets the name only once the holder has been silent for `--replace-after`.

**Cost.** A replacement that was started before the old node had stopped waits that long.

**What is left.** A namesake that this planner has never refused, as when the stalled node was itself the planner. It can't be told from a replacement until the first wakes.
To make every new address wait would hold up each rescheduled pod for a minute. To give the name back would put a running replica with old votes in the place of one that has acknowledged entries since. Neither was built.

**Tests.** `TestANamesakeThatIsStartedAgainWaitsOutAStall` fails without the fix. `TestANamesakeThatIsFirstHeardInAStallDoesNotKeepTheName` is marked.

On real processes that fix held only with the one for [OP-1951](OP-1951-a-refused-namesake-takes-the-name.md).
