# The control plane: etcd as soft state

## The problem

The first design kept leases and epochs in etcd. But a restarted etcd member can't tell that its disk is an old copy, and
etcd has no hook to hold back its vote, so it needed the same protection as the logs and could not be given it. Leases and
epochs moved into the logs. That left etcd with the members and the plan, which every node needs a copy of anyway.

So the question became: how little can etcd be trusted with, and still give one planner at a time?

## What we do

- **Nodes don't talk to etcd.** Each reports to the planner, and is answered with a delta. Three nodes (five from 50 up) run
  an etcd member with no client port, and its Raft leader is the planner. An idle region commits nothing.
- **A member never restarts.** It begins on an empty directory, under a new ID, as a learner. So it needs no fsync, and no disk is ever believed.
- **A lost quorum is not repaired.** The best placed node founds a new cluster of one, a *generation*, from the newest plan
  of the lineage that most nodes have. Of two generations that meet, the lower gives way. A minority waits a minute first, and [its generation ranks lowest](large-regions.md#a-third-that-returns).
- **The first plan is the only dangerous one**, as it lets logs start from nothing. It is made only when every seed of every node says,
  at that moment, that it has no plan and follows this planner.
- **The pace falls as the region grows**, to one report per node every 3 ms × nodes. The planner's load is then constant.

| considered, and not built | why not |
|---|---|
| A watch and a lease per node, in etcd | Needs a client port, and a committed write for each report. Each change would send every node the whole plan, or need a key for each range. |
| Durable members, restored by an operator after a lost quorum | Puts a person in the path of a fault that costs nothing but time. |
| A lease election among the embedded members | Waits for etcd's election and then for a lease, and commits for ever. It is what we do with a user's own etcd, where there is no choice. |
| No etcd: the best placed node just plans | Tempting, as founding a generation is nearly that. But etcd fences a frozen planner before it publishes, so two plans with one version are rare instead of routine. |

## Measured

All on one 32-core machine that was shared with other work (load average 70 to 400), so the times are single, noisy samples.

**Six real nodes.** From the first process starting to the first plan: 0.8 s. In a 20 s profile at rest the coordinator's own
goroutines took 0.03 to 0.05 s per node, and etcd's about 0.01 s; it holds 5 MB of heap and 4 MB of disk.

| the planner's node is (`test/control_test.go`) | another planner after |
|---|---|
| killed | 1.7 s |
| frozen | 2.2 s |
| lost before the last fault's member has its vote back, so etcd has no quorum | 5.4 and 6.0 s (the wait was then 5 s; it is now 4) |
| killed with all the other members, their cached plans deleted, and restarted | 1.4 s |

Two regions of five nodes also took 160 faults in 150 s (kills, freezes, deleted and rolled-back plans), without waiting for
recovery in between. They went through 25 generations, no node exited, no region was founded twice, and both were healthy 6 s after the last fault.

**200 real nodes**, 100 a region, one thread each, 4 shards and 128 ranges, at 4,000 events/s, with no wrong answer in the recount:

| | cores | data-plane messages/s |
|---|---|---|
| The planner, at rest (100 reports/s) | 0.06 to 0.10 | 0 |
| The planner, while 97 nodes join (333 reports/s; no events yet) | 0.23 to 0.32 | |
| Another coordinator | 0.02 | 0 |
| The busiest log node | 0.19 | 610 |
| The busiest state node | 0.04 | 70 |

All five coordinators were killed at once. The status showed a new planner about 2 s later, and the watermark never got older than 0.6 s.

**500 coordinators in one process**, with real sockets and etcd but a pretend data plane, 32 shards and 1,024 ranges (`BenchmarkRegionOf500`):

| | took | calls/s in all | at the busiest node |
|---|---|---|---|
| All start at once, until etcd has five voters | 14 s | 1,775 | 862 |
| At rest | | 354 | 354 |
| The planner stops, until it is marked down everywhere | 6.3 s | 825 | 419 |
| All of etcd stops, until there is a new planner | 3.2 s | 899 | 397 |

A whole plan of 500 nodes, 64 shards and 1,024 ranges is 74 KB. The delta for one node going down is 99 bytes.

## What went wrong

- **Asking at random.** A node without a planner first asked the coordinators and three nodes at random, and everyone if none of those
  outranked it. That looked like constant work. With all coordinators dead, one node in four drew no senior and asked all 500,
  and each retry opened new connections. The benchmark ran out of its 20,000 file descriptors and never recovered. Now all nodes ask in
  the same order, in growing batches. The random version is the parent of 0c126a9.
- **A wiped seed lured its region.** With only itself as a seed, it founded a generation at once. Nodes that had briefly lost their planner
  followed it and left their own etcd, which lost its quorum: 10.8 s to recover instead of about 2. Now a node without a plan founds nothing until
  another has called on it, and nothing at all if that one has a plan (1a2ebb9).
- **The newest plan** may be on a disk from before the region was rebuilt, whose versions had longer to rise. So plans have a *lineage*, and a founder takes the one that most nodes have (35573ca).
  At first it asked only the nodes that its own old plan and its seeds named, yet counted those that called on it toward its majority. It now asks them too.
- **Four seconds to stop** seemed ample. But a standby that has just restarted needs ten to have the publisher's prices, and rightly refuses the
  lease until then. A rolling restart hit the limit on two nodes of three. A stopping node now waits up to 15 s (905e7b9).

## Faults in etcd's own files

A member that *returns* never reads its files, so an empty, old or damaged disk is nothing to it. But etcd bypasses the file system through which `chaos` injects faults, so nothing had hurt the files of a *running* one.
`full_etcd` and `damaged_etcd` do. With writes refused, a member that was *starting* hung and kept its port, and the region waited for it as its planner for good.
Now a start ends when etcd gives up, and the port is ours to close; 23 more rounds passed. Flipped bits ended a process in three ways:

| what happened | now |
|---|---|
| etcd gave up while applying an entry, we ended that goroutine, and the next entry made the server panic. | The goroutine waits until the server has stopped. |
| The database is mapped into memory, and a damaged length led to SIGBUS. | It ends only the member's own process: see below. |
| The leader sent its database to a member that was joining, **whose** process ended on opening it. Seen with snapshots made frequent for the trial. | Before it invites anyone, the leader opens a copy as the newcomer would, and gives up if it can't. |

For the last we first kept the whole Raft log, so that no database would ever be sent. But etcd drops the first entry after 100, whatever it is told. A child process would contain all three, but would go on
leading while its node was frozen. With the check, and snapshots still frequent, 20 rounds on leaders ended the damaged node 4 times and no other; the check stopped 2 of them.

### Then a child process after all

A node that exits takes its logs and prices with it, which is too much for a scratch file. So a member is now a child of its node: the same program under another name, called over its
standard input and output. It ends when that pipe closes. The hooks that turned etcd's fatal errors into the end of a goroutine are gone, and so is the table's first row.
Keeping etcd's files in memory was the other way out, but it needs a file system that not every machine has, and leaves a bare `panic` as it was.

The objection about a frozen node is met by the calls with which a node watches its member: a leader that gets none for a second or two passes the lead on.
The check of the database stays, since without it a damaged leader would keep every newcomer out. A member's CPU time and private memory count as its node's, in `status` and in `bench`.

## Limits

- A member that has only lagged is sent the leader's database unchecked, so damage can end that member once. Damage within a value is [found too](bugs/ROW-22-damaged-value-in-etcd.md), but only before an invitation.
- If every seed is wiped at once while all the other nodes are down, the seeds found a new region. The twin refuses to pair with it.
- A founder on a disk from before a rebuild reckons its majority by its old plan. If that had twice as many nodes, the region waits a minute for a planner, and until three nodes are up.
- A node is marked down after 2.5 report intervals: 2.5 s up to 333 nodes, 3.75 s at 500, and in proportion beyond.
