# ROW-23: in a start that overlapped the last cluster, 178 of 180 nodes joined

**Tried again with five nodes, and not reproduced.** Nothing was changed for it.

**What was tried.** Two eastern nodes that are not seeds were started on empty directories while the old cluster still ran, under the same names and addresses. Ten seconds later every other node of both regions was killed, and started on an empty directory too.

All five eastern nodes were members 45 s later, with this code and with 03d6772. But it was no new cluster: the two had joined the old one, and so carried it on, as nodes that have kept their disks should.
Status said that two logs had lost committed entries, and named `region abandon --lost-entries`. At 03d6772 it asked for a rebuild of the west.

**What that leaves.** With 180 nodes there are many more orders of starting, and the first run's logs were not looked into. To start afresh, stop every node before starting any.
