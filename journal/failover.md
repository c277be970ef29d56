# Reads in a failover

## The problem

With [passive standbys](passive-standby.md), over 1% of single reads failed in the 10 s in which a node died at the full load, and freshness went from 0.5 s to between 1.2 and 1.9 s.

No node refused them. The benchmark lets 10,000 reads of a region be open, and counts any more as failed. The full load has 12,500 a second, so that takes **all** of a region's reads waiting for 0.8 s, and not only the dead node's third.
It showed at half the events with all of the reads, with a trace of each quarter second's latencies, retries and refusals.

## The causes

| what held reads up | change | what it gained by itself |
|---|---|---|
| The twin was asked only once the standby had begun to wake, after 0.8 to 1 s. The Go client shares calls, so every read of a survivor waited with the dead node's | A passive standby says so, and the twin is asked as soon as the publisher fails a probe | The windows' mean wait in the first half second fell from 790 ms to between 145 and 210 |
| The twin's answer had to be under 750 ms old, which none is while a log elects a leader | It need only be whole | Not seen apart from the last row |
| **Votes were split.** Replicas tick on one beat, so two survivors' timeouts often end together. One log then stood still for 1.3 s, and that was the run whose reads failed | Of two pre-votes that cross with equal logs, the higher ID ignores the other's | 4 of 100 simulated elections took two timeouts, and now none |
| A refusal took the lock of the range that was replaying | It reads an atomic flag | Nothing that showed. This was a wrong guess at the last row's symptom, and is kept as it costs nothing |
| A quorum read ranked a voter that had once been 10 ms late as low as the dead one. It then probed the dead one for a second, and ran out of hedges | Silence ranks below lateness | Seconds with a mean of 70 to 90 ms for every price, long after the takeover, are gone |
| **64 express connections are too few** when each call waits 110 ms for the twin or a lease. Waiters are served newest first, so the oldest waited out the whole failover | 256, and 64 only while the node refuses calls as overloaded | Freshness fell from between 1.06 and 1.18 s to 0.46 s, and reads of 300 cells from 0.73 to 0.20 s, in one run |

A price still waits for the lease, so the single reads' p99 stays near 0.9 s. [The runs](runs/failover.md) have every figure.

## Found on the way

- **A starved publisher was relieved late**: [STATE-39](bugs/STATE-39-a-passive-standby-relieves-late.md).
- **With every sync taking 0.3 s, a moving price could be refused for over 5 s.** Passive standbys were suspected, and had no part. Each step is then nearly partial when it commits, so the holder always
  finds the next [worth a wait](bugs/PROM-10-partial-in-a-rescale.md). After 2 s without a full turn for readers, it now gives what it has for 0.5 s (`publisher/waits.go`).
  Doing so after any 2 s with waits made prices partial beside 100 ms disks, whose turns are long enough. The simulator's disks vary, and did not show the fault.
- **A node of 1,024 MiB peaked at 1,232.** Go's limit was the node's, though the windows lie outside its heap. It is now what they leave.
- **A log whose third voter was lost or slow was copied at full speed**, [by design](giving-way.md). On one CPU that was 63% busy, the receiver stalled and was put on probation, its standbys woke, and reads were partial for 25 s and more.
  Such a copy now rests as a move's does, while two voters are level, and for as long as it makes up a quarter of its way in each 30 s. The log is on two disks for longer.

## What a takeover costs

At half the full load, 2 to 9 s of log were replayed in 0.3 to 1.0 s, after the 0.8 to 1 s of silence. That fits within the lease.

It doesn't where the survivors have no CPU to spare. Nine nodes on two CPUs, 70% busy with 2.4 million events a second, lost a third of both, and **10 s of log took 5 s**.
Of those nodes' CPU, a fifth went on reading and sifting the log, which is done anew for each waking node, a tenth on counting, and a twentieth on cold loads.

Much of that sifting was [done twice](bugs/STATE-41-needless-work-after-a-lost-domain.md). [The rest](bugs/STATE-42-a-takeover-needs-spare-cpu.md) is open.

| not built | would give | but |
|---|---|---|
| Checkpoints twice as often on a busy node | Half of the replay | It costs CPU and disk at just the load that passive standbys are for |
| One pass of the log for all waking nodes | Up to half of the replay, in a region of nine | They start from different checkpoints, and the slowest would pace the rest |
| Waking when a connection is reset | 0.8 s, when a process dies | Nothing when a machine does, and the lease is the longer wait |
