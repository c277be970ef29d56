# PROM-11: A region waits though two of its three nodes run

**Fixed for crashes** by [marks](../marks.md). After reboots the wait is needed. Found at 03d6772.

**How it showed.** Two nodes ran on sound disks, and the region took no events and priced nothing until an operator acted.

**Cause.** A restarted replica couldn't tell whether its disk was an old copy, so a log whose majority had stopped waited for all. See [the restart rule](../restart-rule.md).

**The fix.** A replica notes in its machine's memory what it has saved. Voters that are running, or whose disks match those marks, elect a leader without the rest if they meet every quorum.

**Why a reboot must still wait.** Call the nodes A, B and C. B has rebooted, C has run throughout, and A is silent. Take two pasts:

1. A and B lost power, and B is back on its own disk. Nothing was acknowledged that C lacks.
2. C was cut off for a moment. A and B went on without it, under a new term if C led, and acknowledged an event. Then both lost power, and B is back on a copy of its disk from just before that moment.

B's disk and C's memory are the same in both, and so is all that the twin and the witness have heard, if the event had yet to cross. So any rule goes on in both or in neither, and going on in the second loses an acknowledged event through one old disk.
Only a word from outside tells them apart: A's, or an operator's by `region abandon`.

**Ways round it that fail:**

- **Tell the twin or the witness only when a log goes on without a replica**, and not of each ack. In the second past A and B may have been cut off from those too, and must then go on all the same: a cut stops neither region, and one node may fail.
- **Go by how long C was out of touch.** A and B are as silent to it when they are down as when it is cut off, and a restart takes longer than an election.

**A wrong guess.** Two earlier looks held that B could never show its disk to be the latest, since "whatever it could show is on that disk". That is true only after a reboot.

**Tested by** `TestARegionGoesOnWithTwoOfItsThreeNodes` in internal/harness/sim, `mark_test.go` in internal/log/quorum, and test/marks_test.go on real processes.
