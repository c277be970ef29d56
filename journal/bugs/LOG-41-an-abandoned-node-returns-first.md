# LOG-41: An abandoned node that returns first strands its side's last events

**Open.** `TestAnAbandonedNodeThatReturnsFirstStrandsNoEvent` shows it.

**How it shows.** Abandoned nodes have come back in a cut, been resumed, and acknowledged events while one of them was down. Then all stop, and the one that is behind starts over a second before the others.
The other two never elect a leader, so the twin doesn't get those events.

**Cause.** The first node's own log holds nothing that the twin lacks, and it hears nobody of its side, so it joins the override. After a reboot the others need every vote.

**What holds meanwhile**, and the test requires. The events stay on two disks. Both regions declare a gap over their commit times, and status names two histories.
Step 4 of [the runbook](../../docs/guides/runbook.md#two-histories) brings each to the twin once. Status used to name only the step that gives them up, and now names this one first.

**What was tried.** The node waits a second for an election. No longer wait would do, since it can't tell late peers from dead ones, and the override may need its disk.
A fix would let the two that remain ship their tail with no leader. That changes the rule that `models/lineage.pml` checks, and was not built.
