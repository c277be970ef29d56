# PROM-11: A region waits though two of its three nodes run

**Open.** Found at 03d6772.

**How it shows.** Two nodes run on sound disks, and the region takes no events and prices nothing until an operator acts. Status names the missing node, and the runbook's way out works.

**Cause.** A restarted replica can't tell whether its disk is an old copy, so a log whose majority has stopped waits for all. See [the restart rule](../restart-rule.md).

**Tried.** Nothing yet.

**To try.** To go on would give up the promise about old disks, unless something outside the disk can vouch for it.

**Shown by** `TestARegionGoesOnWithTwoOfItsThreeNodes` in internal/harness/sim. On real processes, the scenario `two_crash_one_returns` of test/promises.
