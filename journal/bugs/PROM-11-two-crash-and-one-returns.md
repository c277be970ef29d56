# PROM-11: A region waits though two of its three nodes run

**Open.** Found at 03d6772.

**How it shows.** Two nodes run on sound disks, and the region takes no events and prices nothing until an operator acts. Status names the missing node, and the runbook's way out works.

**Cause.** A restarted replica can't tell whether its disk is an old copy, so a log whose majority has stopped waits for all. See [the restart rule](../restart-rule.md).

**Why no fix keeps the promise on old disks.** Call the nodes A, B and C. B has restarted, C has run throughout, and A is silent. Take two pasts:

1. A and B crashed, and B is back on its own disk. Nothing was acknowledged that C lacks.
2. C was cut off for a moment. A and B went on without it, under a new term if C led, and acknowledged an event. Then both crashed, and B is back on a copy of its disk from just before that moment.

B's disk and C's memory are the same in both, and so is all that the twin and the witness have heard, if the event had yet to cross. So any rule goes on in both or in neither, and going on in the second loses an acknowledged event through one old disk.
Only a word from outside tells them apart: A's, or an operator's by `region abandon`. To have every ack wait for a third site would be such a word, at the price of a region that can't take events in a cut.

A second look found that this stands. These ways round it fail:

- **Tell the twin or the witness only when a log goes on without a replica**, and not of each ack. In the second past A and B may have been cut off from those too, and must then go on all the same: a cut stops neither region, and one node may fail.
- **Go by how long C was out of touch.** A and B are as silent to it when they have crashed as when it is cut off, and a restart takes longer than an election.
- **Have B show that its disk is the latest.** Whatever it could show is on that disk, as is etcd's data, and a copy shows the same. That needs a counter which can't be put back, and the promises assume none.

It is an argument about two nodes that stop together. If A has been gone for a while, B and C could commit that its vote is void, and C would then know that it was in every majority. That would spare the wait when B restarts later.
It would also stop a log whose C dies just as a partitioned A returns, which goes on today. It has not been built.

**Shown by** `TestARegionGoesOnWithTwoOfItsThreeNodes` in internal/harness/sim. On real processes, the scenario `two_crash_one_returns` of test/promises.
