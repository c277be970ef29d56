# PROM-32: A holder trusts a dormant log's time

**How it showed.** It was found by reading, as one of [PROM-30's kind](PROM-30-the-feed-keeps-entries-of-a-lost-history.md#the-rest-of-its-kind), and then scripted.
Two frozen nodes are abandoned, and wake. Their log goes on beside the dormant override, and a third node has its feed from the override and its leases from a log that runs.
It gave 1.0 of version 0 after its standby had given 2.9 of version 15. In another script it gave 5.0 when a cap of 1.0 was due.

**Cause.** A holder showed that it had its predecessor's steps, and every cap, by having read as far as the leader's commit time. The dormant log passes those times with neither.

**Fix.** A range whose lease's log is dormant, by its feed, gives and drafts no price. A copy of the register from a dormant log counts as current only if its digest is the leader's.
A dormant leader confirms no read, so this costs nothing where there is one history. Where there are two, the misled holder keeps its lease, and those prices are refused until one side is gone.

An override that is resumed or admitted is not dormant. So every grant, confirmation and copy of the register also names its override, and commit times are compared only under the same one.
The two scripts run again with a feed that hides the dormancy, and each failed without that.

Each side still prices for the nodes that hear only it, as to itself the link is cut. A client that asks both can see the lower epoch second. That takes a false word, which 263c8dce's edge cases already allowed "to lose events and the order of epochs".

**Two things that the scripts met.** Holders got no lease at all until the override's muted grants were lost, so one script loses those.
And the first drafts ended stuck: the frozen nodes held no election, so the override doesn't give way, and the simulated operator began a rebuild although status said to settle the two histories first.
That drains and empties the side that runs, and the region then waits until the survivor has an empty disk. `region rebuild` doesn't refuse to begin in that state: [LOG-56](LOG-56-a-rebuild-beside-two-histories.md). The scripts now follow the runbook.

The tests are in internal/harness/sim/dormant_feed_test.go.
