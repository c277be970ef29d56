# Fault runs

Every long run of `twinsurge chaos` and of the checkers written from the documents alone, with what each found. Each statement is of the commit that it names;
[the guarantees](../../docs/guarantees.md) say what holds now, and [the rules](../../docs/reference/chaos.md) what is judged.

## Runs

| commit | seed | minutes | faults | events | reads | violations |
|---|---|---|---|---|---|---|
| 41ad8a4 | 12 | 15 | 65, of all 24 kinds | 1,218,307 | 1,082,105 | 0 |
| 30ffa54 | 2965605045 | 60 | 231 | 4,484,325 | 4,113,989 | **2**: a watermark 2.03 s old during an add, and a price that fell back at a change of owner. Fixed in b64f0b3 and dd1f39b. |
| 1c59938 | 2639355495 | 32 | 121 | 2,400,346 | 2,172,503 | 0 |
| 1c59938 | 312329132 | 17 | 69 | 1,661,667 | 1,674,767 | **4**, all from one log that waited for a dead node; see below. No wrong answer. |
| 8972978, on 8 machines | 1374942852 | 3 | a region's power cut, under the full load | 85,471 | 196,113 | **4**: versions that rose with no publication. Fixed in 9308841. |
| 8f48d18, on 8 machines | 3531607684 | 4 | a node's power cut, then a region's, under the full load | 118,989 | 256,303 | 0 |
| 6d5c751, on 50 machines | 1729058956 | 5 | [kill, freeze, power, wipe, rollback, add, remove, cut](scaling.md#faults-on-50-machines) | 204,241 | 393,362 | 0 |
| dd1f39b | 3854310718 | 10 | 25, of seven kinds | 760,851 | 784,973 | 0 |
| dd1f39b | 864176399 | 12 | 43, of 24 kinds | 887,063 | 706,513 | **1, since fixed**: see below |
| d29d64e | 2551402332 | 60 | 229 | 4,550,727 | 4,076,673 | **12** watermarks just over 2 s old, while other work on the machine slowed every ack in both regions to 0.5 s |
| d29d64e and 4527c0a | 4121505647 | 28, twice | 97 each | 2.1M each | 1.9M each | **3** each: the harness ran out of files. Fixed in 3c677b2. |
| 3c677b2, disks in memory | 4121505647 | 60 | 218, of all 24 kinds | 4,523,717 | 4,113,481 | 0 |
| 722cbb2 | 2824362395 | 60 | 212, of all 24 kinds | 4,458,816 | 4,180,273 | 0 |
| cae0c41 | 2641761270 | 60 | 229, of all 24 kinds | 4,488,095 | 4,088,790 | 0 |
| 419de34 | 1611532894 | 55 | 208, of all 24 kinds | 4,112,122 | 3,928,210 | 0 |
| 13b3d1e | 2716986274 | 43 | 162, of all 24 kinds | 3,225,744 | 3,008,241 | 0 |
| be32836, disks in memory | 540975247 | 16 | 51 | 1,145,479 | 1,125,553 | **1**: no planner after etcd started on a full disk. Fixed in 044e3ba. |
| 044e3ba, disks in memory | 540975247 | 24 | 79, of all 26 kinds | 1,728,425 | 1,665,845 | **1**: a rebuilt region took up a plan from before its loss; see below. No wrong answer. Fixed in 35573ca. |
| 1e146db, on 100 machines | 102 | 4 | [kill, freeze, remove, add, cut](scaling.md#faults-on-100-machines) | 191,830 | 240,813 | 0, with pauses and freshness not judged |
| 35573ca, on 66 machines | 102 | 4 | [the same](scaling.md#the-same-faults-on-66-machines) | 172,857 | 204,985 | 0, likewise |
| c92d382's changes, on 100 machines | 106 | 4 | [the same](scaling.md#faults-on-100-machines) | 187,452 | 237,072 | 0, likewise |
| 28084a4, disks in memory | 1295526734 | 60 | 232, of all 26 kinds | 4,480,218 | 4,279,327 | 0 |
| 35573ca, disks in memory | 540975247 | 60 | 236, of all 26 kinds | 4,465,226 | 4,182,874 | 0 |
| before 0824cb4 | 2839648188 | a few | | | | **1**: a standby that was frozen while the log stood still published 3.7 after 5.0. Fixed in 0824cb4. |
| 43e9c38, disks in memory | 3920128652 | 60 | 229, of all 26 kinds | 4,483,272 | 4,349,601 | 0 |
| 8ed78ae, disks in memory | 646007848 | 25 | 88, of all 26 kinds | 1,842,071 | 1,689,445 | 0 |
| 51e2a40, disks in memory | 1266998958 | 60 | 224, of all 26 kinds | 4,493,882 | 4,205,007 | 0 |
| 89e043b, disks in memory | 2451679832 | 10 | 39, of all 26 kinds | 767,758 | 719,132 | **1**: a former holder brought back 3.6 after 1.6. Fixed in d1aeeb9 and 16a0b70. |
| 4affaac, disks in memory | 2451679832 | 25 | 90, of all 26 kinds | 1,840,429 | 1,799,381 | 0 |
| 8e850c3, disks in memory | 2451679832 | 27 | 98, of all 26 kinds | 1,978,808 | 1,941,576 | 0 |
| **16a0b70**, disks in memory | 2451679832 | 42 | 155, of all 26 kinds | 3,254,483 | 3,070,605 | **104** `stale`, all in ten reads of many multipliers that waited up to 2.6 s during one add. [Still open](#open-faults). |

**So every promise in the first table last passed its rules at 16a0b70, with the figures of the last row, except that the watermark is under 2 s old.** That one last passed a long run at 8e850c3, and a run of 3 minutes at 16a0b70.
The simulator passed 1,000 seeds at 16a0b70, and has no failing seed that is still open.

**On a machine that is short of CPU, `stale` fails.** Of many short runs on saturated cores, or with 25 to 40% of the time taken by the host, about half had a watermark 2.0 to 2.4 s old. With CPU to spare none of 61 did.

In seed 540975247 a node came back on a disk from before its region was rebuilt, just as the region had no planner. Its plan had the higher version, so the next planner started from it. That plan named a node that had since been removed,
and status said `down` of it until the run ended. The region went on serving. A planner now starts from the lineage that most nodes have.

In seed 864176399, a stream had made up for a lost publisher with a read, so a price came with a later watermark than its demand and supply had (`price_inputs`). No count was wrong; 7cc6c30 gives it the watermark of its step.

### Cuts that outlast the windows and the age limit

These ran on one machine, beside other work, under the [standard load](../../docs/reference/bench.md#the-load), whose resends go to the other region during the cut too. Each was recounted.

| `twinsurge bench --scenario long-cut --keep` and | commit | age limit | events recounted | wrong | drained in | `compare` |
|---|---|---|---|---|---|---|
| `--cut 18m --scale 0.02 --node-flag=--max-age=17m` | 83d1207 | 17 min | 91,054,819 | 0 | 215 s | 66,608 cells' totals and 2,000 past windows equal |
| `--cut 61m --scale 0.004` | 83d1207 | 1 hour, the default | 41,605,832 | 0 | 496 s | 32,908 and 2,000 equal |
| `--cut 17m --scale 0.02 --fill 1m --node-flag=--max-age=16m` | 35573ca | 16 min | 53,853,427 | 0 | 220 s | not run |

They say little about speed. Builds and tests shared the cores of the first two, whose worst ack p99 was 0.3 and 4.3 s, and the third missed single reads with 25 ms. The second held 10.6 GiB of memory and 7.1 GiB of disk at its peak, on six nodes.

### A second check, from the documents alone

81 promises were listed from these pages, and a recorder and a checker were written for those without reading the code. Neither is in this repository. They also use the Go client library. The checker catches all 47 ways in which a good record was doctored.
On separate machines, beside 400,000 events a second, the faults were real power loss of a node, a region and both regions, a freeze, a wipe, rollbacks, a node cut off, two adds, two removals and two cuts.
A second plan has a stale majority, damaged and full disks, clocks that jump by an hour, one-way cuts, an add in a cut, a node that dies as it leaves, zone moves and a takeover.
A third has full windows, a slow node, disks put back by a plain copy, slow subscribers, and a region that loses every disk and is rebuilt.

| commit | where | events | cell reads | multipliers | violations |
|---|---|---|---|---|---|
| 6ce3400, 6dcdca9, 869f429 | one machine | 500,228 | 593,704 | 664,774 | Two price resets, fixed in a8d71cc. An outage on starved nodes, fixed in 50b4754. Watermarks up to 2.9 s old on a very busy machine. |
| 722cbb2 | one machine | 240,877 | 238,567 | 289,904 | 0 |
| 722cbb2 | 8 machines | 304,690 | 322,115 | 407,512 | 0 |
| 3e98e82 | one machine | 226,780 | 235,923 | 280,823 | 0 |
| 3e98e82 | 8 machines | 289,579 | 307,867 | 390,916 | **1**: a multiplier's watermark was 2.08 s old while nodes were added. Given more slack in 04a4bb1. |
| 59cfc71 | one machine | | | | A new cluster's first multiplier had no watermark, fixed in 7a02770. **With nine nodes and the load on 4 cores, multipliers' watermarks were up to 3.7 s old** during an add. |
| 28084a4 | 8 machines | 322,186 | 367,723 | 457,055 | 0, in 11 episodes of faults |
| 28084a4 | 8 machines, the second plan | 360,865 | 429,556 | 534,942 | 0, in 14. Times were not judged while a node restarted with its clock 20 s ahead. |
| 35573ca | 8 machines | 324,723 | 353,811 | 413,713 | 0, in 11 |
| 0e13c38 and before | one machine, five trials | | | | Freshness failed in all five, some with no fault, on a machine overloaded six times over. Inconclusive. |
| 43e9c38 | 8 machines | 339,522 | 417,311 | 463,071 | 0. Freshness was not judged in the last four minutes, as the faults left no healthy time. |
| 43e9c38 | 8 machines, the second plan | 348,202 | 466,376 | 514,305 | **1**: one node's full disk refused most of its region's writes for 12.7 s. Fixed in 8ed78ae. |
| 43e9c38 | 8 machines, the third plan | 352,829 | 448,015 | 464,930 | **3**: a slow rebuild, a lost count of clashes and dropped subscribers. Fixed in 1a286e8, 0961863 and 34ee435. |
| 8ed78ae | 8 machines, the second plan | 372,233 | 477,823 | 538,532 | 0 by its rules, and the full disk paused writes for 0.55 s. But a restart took over 68 s. |

Those tools were then lost, so new ones were written from these pages: 78 promises, of which the new checker covers 61, and the same three plans, with prices that swing as owners change. It catches all 65 ways in which a record was doctored.
Four of its rules were loosened after results had been seen; a separate reading found each first rule wrong by the documents, and tightened two of those and the allowance for clocks. Clocks were measured, and judged so.
**In none of these was an event lost, a count wrong or an epoch out of order.**

| commit | plan | events | cell reads | multipliers | violations |
|---|---|---|---|---|---|
| 51e2a40 | 1 | 696,184 | 434,594 | 869,998 | A restart took 69 s (fixed in 30a9179), and its standbys 160. 294 answers were partial, up to 3.8 s old, from a slow machine (9992185). |
| 51e2a40 | 2 | 627,276 | 398,200 | 749,428 | 277 were partial. One full disk made its region partial for 11 s (fixed in 2e40a9b). |
| 51e2a40 | 3, and a restart in a cut | 685,926 | 410,113 | 720,926 | 266 were partial. A restart in a cut took 66 s (fixed in 4affaac). Two prices moved by 1.1 between reads as a slow publisher lost them. |
| 4affaac | 1 | 838,173 | 547,911 | 1,105,981 | Needless changes of owner in rescales, with waits of 3.1 s, one node refusing a cell for 4.8 s, 22 partial answers, and five prices moved by up to a step (8e850c3). A removal took 254 s (b62ff96). |
| 4affaac | 2 | 605,315 | 392,407 | 733,237 | 0. A multiplier waited 2.7 s in an add. |
| 4affaac | 3 | 507,350 | 318,655 | 560,334 | **170 partial, up to 3.1 s old; [still open](#open-faults).** |
| **16a0b70** | 1 | 696,987 | 445,638 | 880,470 | **1**: a publisher that was cut off made a last step, seen only on its own stream, and its successor gave the price from before that step for 0.5 s. See [the limits](#two-limits-of-a-change-of-owner-doesnt-reset-the-price). |

**At 16a0b70** no add or removal held up a request for over 0.36 s, and they took 65 to 98 s. No watermark was over 1.6 s old in the 510 s without a fault, a lost node's multipliers were missing for at most 2.35 s, and three restarts of a region took 24 to 36 s.
Its machines were quieter than those before. **Plans 2 and 3 were last run at 4affaac**, three fixes earlier.

At 4affaac five restarts of a loaded region served every cell after 19 to 27 s, and a rebuild took 106 s. It kept the count of clashes, and seven subscribers at 15 to 60 KB a second kept their streams.
Six zone moves in mid-swing showed prices a step or two apart, [as said below](#two-limits-of-a-change-of-owner-doesnt-reset-the-price).

In the earlier check, from 28084a4 on, clocks on separate machines were measured to be within 28 ms, and judged so. At 43e9c38 no add or removal paused a write, read or multiplier for over 0.39 s, except for 0.93 s in a cut, and that writes waited 2.35 s when the leaving node died. A multiplier's watermark was at most 1.64 s old.

At 35573ca, files put back by a plain copy were damaged at the next power cut. A node [now syncs what it finds](../recovery.md#files-that-a-node-did-not-write), and at 43e9c38 four such copies came through a real power cut intact.

The run at 3e98e82 was first judged for clocks within 100 ms, and had 1,600 more, all about times: `window_end_ms`, `partial` and the age limit. One machine's clock was then measured 217 ms ahead. Judged for the 250 ms that the promises assume, those are gone; a second checker found that sound, but looser than measuring the clocks.
No count, epoch or price was wrong either way. A multiplier that is about to move has the watermark of its last step, which was up to 1.4 s old in calm. It is [now 1.2 s, and outlasts a log's pause of a second](../watermarks.md#a-multipliers-watermark).
While two nodes were removed, a cell's reads seemed to wait 2.3 and 3.0 s in the two runs on 8 machines. In the one whose record was kept, [the recorder had asked the removed node, and did not ask again](../giving-way.md#the-reads-that-seemed-to-wait-3-s); no cell read took over 0.35 s.

Without faults, 93 checks of errors, limits, JSON and gRPC passed at 43e9c38. TLS, tokens and the runbook's commands passed on earlier commits, and a takeover of a live region on one machine at 0e13c38.
Neither check covered `abandon`, old disks after a rebuild, cuts of over 2 minutes, a step of both regions' clocks, sustained overload, Kafka or the deployment files.

### Open faults

None is known that loses an event or gives a wrong count. These are about time:

| | seen | what is known |
|---|---|---|
| **Multipliers can be partial while connected**, against the promise of 2 s | At 4affaac, on two-core nodes at 400,000 events a second: three spells of about 2 s in 13 minutes, up to 3.1 s old, as seven streams of all zones opened, after a drain and after a zone move. The answers said so. Windows were never over 1.3 s old. | A moving price is a second older than its inputs, so a publisher that stalls for 0.8 s is enough. [Its standby takes over](../laggards.md), but only after seconds, and not if it is as busy. That plan was not repeated after 8e850c3. |
| **An add can hold up a multiplier for over 2 s** | At 16a0b70, in one of ten adds of chaos seed 2451679832, 3 s after the new node started, on cores with time to spare. Writes took at most 0.02 s and reads of windows 0.4. | Within the promised 5 s, but over the concert's gate of 1 s. A read of many multipliers waits for its last cell, and gives the others with the watermarks that they had at its start, so they were partial. Why that cell had no publisher is not traced; d1aeeb9 and 16a0b70, which make a new holder give the lease back more often, are the suspects. |
| A multiplier can wait for seconds with no fault | Once at 4affaac, for 2.45 s. Three earlier stalls of 1.0 to 1.2 s were not explained either. | Perhaps the needless handovers that 8e850c3 ended. |
| Under load a region can take over 90 s to be healthy, which is `chaos`'s limit at its light load | 103 s after a damaged disk, 107 s in a rebuild, and 111 s after a rollback. It served meanwhile. | Standbys give way to live work, or load on slow machines. |
| A restarted region can refuse a few requests after it has served every cell | At 16a0b70: about 20, the last 60.2 s after the start. | Its two-core machines were over 90% busy with loading standbys. Not traced further. |
| `status --wait` may never find the twin | Once, begun in a new cluster's first second. Run again, it did. | It looked for the regions once. It now looks again while it knows of only one. |

### Waits

A node that dies while it is being removed is normally not missed. If a second replica of one of its logs restarts before the new one votes, the two may have held the only copies of an entry,
so that log waits until the node is started again or abandoned, and status says so. A full disk restarts a node's log replicas too. `chaos` then starts the dead node, unless a full disk is the only cause and the log has four voters.

In seed 312329132 the new replica did vote already. Two of four voters still ran, and had every committed entry between them, yet the log waited. It [no longer does](../restart-rule.md#two-of-four).

## Watermarks from a lost region

Simulator seeds 36276 and 98516 showed [a limit of the watermark](../../docs/reference/edge-cases.md#one-limit-of-the-watermark), and the simulator's checker was changed to allow exactly it (`audit.Ledger.LoseFutureWatermarks`): the seed moves most of a region's clocks, the read is from the lost region, its own watermark
was more than 250 ms past the true time of the loss, the send began after the loss, and its commit time is past all that the twin had given out for that region.

## Two limits of "a change of owner doesn't reset the price"

These held until prices were committed to the log.

After a **takeover** the survivor prices from the events that it has, so a price jumps if the dead owner had seen events that never crossed the link; the same goes for a handover that a cut interrupts, until the backlog is merged.

The regions also price at different moments of the second. If a zone moves while a target swings by several steps from one second to the next, the two may be a few steps apart.

Within a region, the standby has the publisher's own prices, and goes on from the last that it heard. So a planned handover moves none, unless the standby has missed the last step: then that step may be undone for a moment.
One that hears nothing for 2 s steps by itself, and its readers may then miss a step or two. That a new owner starts at the target, below, is an exception to "a step at a time" that only these pages make.
Either way a new owner is refused until it has priced as far as the last one had **reported** in its lease renewals, to within a step. What an owner published after its last renewal (0.4 s as a rule, a lease at most) binds nobody.
A replica that has no recent price of its own starts at the target, where the last owner had brought the price or was bringing it.
A zone move waits until both regions' holders have reported ten steady seconds, so that happens there only if the new owner fails just after its last report.
