# LOG-43: Replicas stay in a history that has lost

The tests are in `internal/log/shard/leftover_test.go`. Each case follows `region abandon` of nodes that then return and go on. Nothing was lost, and status named two histories, but the log stayed short of voters until an operator emptied a disk.

| how it showed | cause | fix |
|---|---|---|
| A replica of a second override never joined the log that the twin had admitted, though it held nothing that the twin lacked | An override gave way only to its parent, and took the rival to have its entries only if the rival had the fork | An override gives way to any earlier log that has been elected since they parted. The two ancestries show how much the rival has |
| An empty replica stayed a learner for good | It took the later lineage from a leftover replica's greeting, then gave way to the leader under a new Raft ID, and was greeted again before the leader had added that ID | An empty replica keeps its lineage for a second after it has heard that lineage's admitted leader |
| A replica that had been deleted and was wanted again never joined | It took the leftover's lineage. It remembered a commit, so it didn't count as blank, and couldn't go back | The first fix covers it |
| Both sides were refused. The leader of one gave way, and its follower didn't, so the rebuild never had three disks | The leader gives way as soon as it has applied the entry which says that the twin has the tail. The follower had that entry, and never heard of its commit | The entry states a fact about the twin, so it counts whether or not it is committed |

A wrong turn: an empty replica was also made astray of any lineage that began before the commit which it remembers. A replica that damage has emptied looks the same, and seed 20 stuck.

`models/lineage.pml` has the wider rule, and each of its variants still fails.

**What is left.** A replica that was down while its side handed over the tail can't know that. It waits for an operator, and status names it.
