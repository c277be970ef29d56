# STATE-603: give-up never asked the region that it gave up

**Found by** a check of full disks on real processes.

**How it showed.** The command gave up both regions in a cut, though it could reach both. After the rebuild a cell had 5 of 335 events, in a declared gap.

**Cause.** It read only the survivor's status.

**Fix.** It asks the other region too, and refuses if that answers.
Two commands that each reach only one side can still give up both, which the command's own text forbids.

**Cost.** It waits for a silent region, as `takeover` does. A node that is left running there must be stopped first.

**Test.** `TestGiveUpAsksTheRegionThatItGivesUp`.
