# Simulation

**The problem.** The faults that lose data need three or four things to go wrong within a few milliseconds. Real
processes meet a few hundred faults an hour, and never the same way twice. So the protocol code does no I/O of its
own, and `internal/harness/sim` runs it, unchanged, on a simulated clock, network and disk.

    scripts/simulate 1000                  # what CI runs; 100000 works the same way
    go test ./internal/harness/sim -run Seeds -first 129 -seeds 1 -transcript
    go test -tags planted -v ./internal/harness/planted

A seed draws a small cluster (3 to 5 nodes a region, 1 to 3 shards), a network, and a few of some thirty kinds of
fault. Clients send, resend with other bounds to either region, reuse identities, and read from every node. Then all
is mended. The cluster must recover, its replicas must agree, and every read that was ever made must lie between a
recount of what its watermarks owed and one of what had been sent. A seed costs about 0.3 to 0.4 s of CPU for 35 to 40 simulated seconds.
A seed replays on the same commit; a change to the code or the faults gives it another story, which is why
eight of the bugs below are also kept as scripts in `scenario_test.go`.

## Choices

- **Background work runs in one step**, with a simulated wait on either side, and the disk can be told to cut the
  power at its n-th next change. Coroutines that yield at each disk call would interleave more finely, but the log holds a mutex across
  such calls, and one thread would deadlock on it. Races inside the work are left to the race detector.
- **Our own file system**, not Pebble's `MemFS`. We needed power loss to replay, unsynced names to vanish, and a failed sync to
  leave pages that read back well until the power goes.
- **Power fails just before a write.** At first it failed at a random moment, and only 3 seeds of 30 ever tore anything.
  Waiting up to 40 ms for the next write made it 247 of 800.
- **Reads are judged at the end**, since a watermark also answers for acknowledgements given after the read.
- **One bad disk at a time** in a region, and another only once the region has been whole again. Beyond that nothing is promised.
- **Raft's timeouts come from `crypto/rand`**, which a test can pin only for its whole process. Hence a script that starts many.

## What it found

| bug | how it showed | seeds |
|---|---|---|
| Each takeover added 16 to the zone terms, so they ran ahead of the clock, and the other region's later takeover came out lower. | an epoch went back | 2 of the first 30 |
| The data directory's own name was never synced. | a region lost its logs in a power cut | 1 of the first 30 |
| Electors took up an override's lineage on pledging. If the candidate then failed to win, it heard of that lineage and deleted the best log there was. | acknowledged events lost | 2 of 800 |
| Two candidates refused each other, timed out together, and did it again, for minutes. | no recovery | 2 of 600 |
| A rebuilt region counted Raft terms from the same number as the lost one, so a disk from before the loss matched the new log. | an endless flood of appends | a script, after related failures in 3 of 200 seeds with overrides |
| After an override that lost data, the *other* region's log stopped in a loop, looking for a copy that it had trimmed. | no recovery | 1 of about 10,000 |
| A late copy of a message replaced a peer's newer clock reading, so two clocks that were wrong at different times outvoted the third. | commit time an hour ahead | 1 of over 1,000, with 30% of messages straggling |
| A holder that was asked to yield bid again at once. If both renewals fell in one entry, it was asked again, and nobody published. | no recovery | 4 of 3,000, once the commit cadence had changed |
| The fix for that kept renewing at a shard's former leader. | a move never ended | 2 of 4,000 |
| After a return to an old plan, an override never reached the replica with the best log. | no recovery | 1 of 4,000 |

None was in Raft's normal path, the dedupe table, the windows or the checkpoints. Half are in code that runs only after a disaster.

Those came from about 25,000 seeds, on the code as it changed. `scripts/simulate` prints how many seeds reached each fault.

## Two histories

Every seventh seed also gets one of the faults in `faults_history.go`: a disk from before an override, a rebuild or a restore, or an override in a cut with a slow clock.
They found [STATE-13](bugs/STATE-13-later-disk-spoils-checkpoints.md), [LOG-16](bugs/LOG-16-loss-hidden-by-a-commit-time.md) and [LOG-17](bugs/LOG-17-reuse-logged-again-is-dropped.md).
[Dormancy has since ended these excuses](checking-recovery.md). A restore released both regions from what the backup lacks, and readers from the order of their epochs, as the guide says; an epoch must still have one owner. After the slow clock every acknowledgement is owed, but not by the watermarks from before the override, which is [LOG-3](bugs/LOG-3-override-with-a-slow-clock.md).

With those fixed, seeds 1,001 to 3,000 were run at d0a0b1c with such a fault in every one. None lost an event or gave a wrong answer, and **one did not recover**: seed 2057, which was [LOG-21](bugs/LOG-21-left-over-override-waits-for-ever.md).

Every eleventh seed starts nodes on the disks of another cluster, which is simulated for the purpose (`faults_foreign.go`). Only the cluster's name keeps such a disk out: without it most seeds gave the other cluster's counts.
The coordinator and the mesh aren't simulated, so their stand-ins ask the real `identity` package, as with `--cluster`. These seeds show that a node without a plan serves nothing of the disk, and that the region loses nothing by it.
The vote of a node's seeds is left to `test/identity_test.go` and the coordinator's tests.

Seeds 1 to 3,000 passed at a890c5ec, the first with all of these faults.

## 100,000 seeds

Seeds 1 to 100,000 were run on 9233f05. **Four failed**, for three reasons.

| seed | how it showed | cause | what changed |
|---|---|---|---|
| 78426 | events lost, and an epoch went back | An old disk's roster named two nodes that had since been removed. The operator abandoned them, and the replica elected itself alone, beside the real log. | An override also needs every replica in the plan: the candidate's own, and that of the node which took the order. 6e04df0 |
| 29123 | no recovery: commit time an hour ahead | One clock was put right just as another went wrong. The leader's last reading of the first seconded the second. | A leap is believed only after 2 s, which outlasts any reading. 27cc3fc |
| 36276, 98516 | a read lacked an event that its watermark covered | Most of a region's clocks jumped 90 s, and then all its disks were lost. Its next life committed behind a watermark that the twin had never heard of. | **The checker**, not the system. 6652b7b |

The first fix was not enough. An unrelated message changed the script's draws, the order went to the stale node itself, and both plans were old. Now an override also asks
every node that has written to the candidate about the log in the last 30 s. A stale node that nobody writes to still can't tell itself from a sole survivor.

The first two are scripts in `scenario_test.go` now, which fail on 9233f05. For the third we found no cure. In a cut the watermark must keep moving without
the twin's knowledge, so only the time of day can tell a rebuilt region where it had got to. Starting some margin later would have passed these two seeds, and not
one whose clocks jump during the cut. [The guarantees](../docs/reference/edge-cases.md#one-limit-of-the-watermark) state the limit, and just what the checker lets through.

A second reading of the faults found one more. The override that gives up data strikes only a healthy region. With that rule taken out, a disk from just after an override,
which named no voter but itself, came back and elected itself unasked. A script (`TestSoleVoterOnAnOldDiskAsksTheOthers`) then lost acknowledged events
with one old disk, after an override that had lost none. A sole voter now needs every replica in its plan. The rule has [since gone](restart-rule.md#overrides-that-know-nothing-of-each-other).

Then a change of timing made `TestOverrideAsksWhereTheLogWent` fail: the stale node took the order itself, so its roster and both plans were all out of date.
The real log had been calling it all the while, under its former ID. An override now also needs every node that has called in the last 30 s.
It can still miss the real log, if all three are out of date and no replica has reached the candidate; the command asks the twin about that.

The 100,000 have not been run again since. Seeds 1 to 7,000 pass on 8961142, and 984 of them had an override.

## 40,000 more

After the rule for ties, the floors under prices and the paced feed, about 10,500 seeds from 300,001 were run on cae0c41, and 30,000 from 400,001 on 419de34. **Three failed.**

| seed | what happened | now |
|---|---|---|
| 303573 | A keeper on a disk from before a rebuild made both replicas of a range give up their checkpoints. The twin had just been lost too, so the totals were gone. | Fixed in 419de34 |
| 406203 | A takeover took its term while commit time was held back, and an epoch went back. | Fixed in d7fb33d |
| 426782 | After repeated overrides that gave up acknowledged data, and flipped bits in the one copy left, a log had no replica that could win an election. Status named nobody to wait for. No answer was wrong. | Fixed in f533046; see [entries that no disk holds](restart-rule.md#entries-that-no-disk-holds) |

After that fix, 14,000 seeds from 500,000 passed, and so did 3,000 from 520,000 with every seed made to draw overrides that lose data, and flipped bits. In 66 of those, lost entries were given up.

## Two seeds from 100,001

Both failed on cd4a5653, and in neither was an answer wrong.

| seed | what happened | now |
|---|---|---|
| 100205 | An override's winner lost its log before its elector, which was empty, had an entry. Status named two histories and how to go on without one, but not that the later had no entries. The simulated operator always keeps the later, so it kept stopping every node that had a log. | Status names such nodes, and the operator goes on without them: `TestALogGoesOnWithoutALaterHistoryThatHasNoEntries`. With that operator the seed passes on cd4a5653. |
| 102258 | A mistaken takeover waited for 10 s at a suspended region, which then obeyed it under a term only one above its twin's. The judge went by when the order was given, took that for a move, and saw a price reset. | The judge excuses just the change to the term that a cell's own log took, whenever it shows: `TestATakeoverThatIsObeyedLateMayMissPrices`. An order alone excuses nothing any more. |

## Planted bugs

Each is one edit, given to the compiler as an overlay. It counts as caught only if the expected check says so: a crash isn't enough.

| planted | caught by | first seed |
|---|---|---|
| ack before fsync | recount: lost | 1 |
| no cross-region dedupe | recount: invented | 2 |
| distinct counts summed | recount: drivers or riders | 3 |
| no lease check | an epoch went back | 5 |
| voting on an old disk | recount: lost | 47 |
| closing time too early | recount: lost | 1 |
| trimming too early | a range never serves again | 13 |
| a majority of pledges is enough | recount: lost | 54 |
| trimming what the twin needs | a watermark never moves again | 1 |
| identities forgotten during a cut | recount: invented | 107 |
| a deposed leader keeps its proposals' identities | recount: lost | 8 |
| a zone is handed over before its publishers stop | an epoch went back | 256 |
| a region that was down publishes at once | an epoch went back | 161 |

Three went uncaught at first, in two minutes of seeds each, and the simulator was at fault every time. The hard case of the restart rule
picked its three nodes at random, and was over before anyone could be elected. No node was ever cut off at the moment of a handover. And no
cut lasted until a whole chunk of identities was due to be forgotten.

The first seeds shift with the code, and later the last two of those were again not reached in 1,000. Each now has a script that must catch it, and seeds use small blocks of identities.
The same befell a bug of the deputy's, an epoch that rises under a voucher: seed 254 caught it, then none of 1,000, and now a script must.

## 1,000 nodes, simulated

    go test ./internal/harness/sim -v -run Scale -nodes 500 -shards 16 -ranges 1024

This is the real planner and actors with their real periods, but hardly any events, and no limit on a node's CPU. It counts
the actors' messages, in and out, and not those of the coordinator or the gateways. Every answer is checked as in any other seed.

| nodes in all | shards, ranges | messages a second: median node | busiest | healthy after a tenth are added | after a tenth are removed |
|---|---|---|---|---|---|
| 20 | 4, 128 | 282 | 414 | 13.5 s | 5 s |
| 100 | 4, 128 | 103 | 550 | 13.25 s | 15 s |
| 1,000 | 16, 1,024 | 102 | 1,280 | 14.25 s | 22.25 s |

The busiest of the 1,000 reached 2,023 while 2% of a region was down. Every node pulls from every shard, so a log replica's rate grew with the region,
and at this size was past the 1,000 a second that a one-core machine has room for. [fan-out](fan-out.md) has the remedy, and the figures since.

## The history, and what an override excuses

At the end of every run, each replica's history of each cell is held to the others', in both regions, and to what clients were given. It must list every publication, and give for a past time the one that clients had then,
within 250 ms on one side and `lease.CommitWithin` on the other. No publication may be dated over half a second ahead. That found [JUDGE-1](bugs/JUDGE-1-dated-ahead-by-a-wrong-clock.md), [JUDGE-2](bugs/JUDGE-2-prices-after-an-override-with-a-slow-clock.md) and [JUDGE-3](bugs/JUDGE-3-in-force-before-its-date.md).
Still excused are the dates that come of two or more wrong clocks in a region, as JUDGE-1 says; the publications that a region made before it was wiped, restored or gave up data; and `at_ms`, in a run whose epochs may be out of order.

An override used to release a region from every ack that its twin had not shown. Where it goes on from a sound disk, the region now still owes all that every replica had. That found nothing.

`TestSmoothedPricesComeRightAfterAStorm` no longer leaves out `many clocks jump`, and passed 40 storms that all had it. Nor does the steady surge, whose machines don't vouch for their clocks; `-steady-wild` puts the fault in every storm, and 40 of those passed.
Before logs held a long leap, 11 of 20 storms that were full of it failed, each with a price dated an hour ahead: a log had followed its clocks, and the riders had left its windows. Of the leaps that were traced, the twin was cut off, or had the same error, or said nothing because its clocks were behind its own log.
That is [LOG-5](bugs/LOG-5-clocks-ahead-at-start.md), and a storm can still meet it if such a jump lasts 2.5 minutes.

## What it doesn't cover

- The gateway, the mesh, etcd, the clock filter and the client library. The plan reaches nodes through a stand-in. `twinsurge chaos` runs all of these.
- Volume. No queue fills, and a seed sends about a thousand events.
- Recovery of a region whose time ran far ahead, if its twin's did too or its twin is being rebuilt: only answers are checked.

## Changes to the checks, read a second time

- 75731db moved a planted bug. A later line had begun to refill the electors, which undid it. It is the same bug, and must still be caught as `lost`.
- d65e7aa lets an operator give up data in an unhealthy region, which is stricter.
- a8d71cc keeps the operator from wiping a region in the middle of one scenario's two overrides. Its checks are the same.
- 5eef7c6 makes preallocation do nothing on the simulated disk. The real call leaves the length alone too, so a crash shows the same bytes; only the 8 MiB a log that it sets aside go uncounted.
- 045b0b2 and 1512910 change only what the test of scale prints.

## Where a seed's second goes

A profile of 60 seeds is flat: no function has over 3.2% by itself. Allocation takes 22%, protobuf 12%, the judges 11% (7% asks the histories for past prices), and the snapshots of clients' holdings 5%. Nothing was changed.
