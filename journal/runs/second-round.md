# The second round's last checks

The code went on changing as these ran, since they found bugs. So each names its commit. The last change to the nodes is 644b3db. [bugs.md](../bugs.md) has each fix.

## The simulator

| commit | seeds | failed | what they were |
|---|---|--:|---|
| 15a9929 | 5118, met in passing | 1 | An epoch went back after two takeovers in one second. Fixed in fd5752c. |
| 375e0d6 | 100,001 to 108,000 | 2 | Both the judge's: a takeover that showed late, and a log's only disk. Corrected in f277dcd, and [read again](../chaos.md#since-e4f1492). |
| c36c8cf | 1 to 100,050 | 9 | Acks lost after an `abandon` that outlived its node's return (2319, 49791); a rebuild that never ended (633, 86615, and by their symptom 12730 and 82843); an epoch that went back after a suspension (36291). Those were real. Two were the simulator's own (1429, 92357). |
| 9b6ca99 | 1 to 100,050 | 1 | 42361: a region that was told to start over a second time, in mid-rebuild, was left with a range that no node served. Its twin went on, and no answer was wrong. [Fixed since](../overrides.md#a-rebuild-that-cannot-end). |
| d6987ed; a9f6a08 | 42,001 to 44,000; 1,001 to 2,500 | 0 | |
| ccb417e; e4e5112 | 1 to 20,000 | 0 | |
| 5648ecc; 6bf8f57 | 1 to 40,000 | 0 | |
| 09400a9 | 1 to 80,000 | 4 | See below. All four fail at ccb417e too. |
| 1829226 | 1 to 24,000 | 1 | 17210: **an acknowledged event was lost** after [one override had undone another](../overrides.md#an-override-that-undoes-another). Fixed in e8fa5f0 and 644b3db. |
| e8fa5f0 | 1 to 6,000 | 0 | |
| 644b3db | 1 to 100,000 | 3 | 63611: **an acknowledged event was lost**, [which was then open](../overrides.md#an-override-that-undoes-another). 47496, as below. 47822: a rebuild waits for a commit time that is an hour ahead, as in 58554. |

For 1429, a zone's term that leaps past the second of a takeover's order now counts as that takeover. For 92357, the simulated operator no longer abandons data while the twin is emptied, which the fault already ruled out at its start.

Of the four at 09400a9, none lost an event or miscounted:

- 52816, a rebuild that never ended, and 45829, a takeover that was carried out but not reported in time, led to [fixes](#three-more-fixes).
- 58554: a clock that was an hour ahead while other nodes were frozen carried a log's commit time with it, and a rebuild then waits for that hour. Real nodes also have `clock.Steady` in the way, which the simulated ones lack. It is left.
- 47496, **an epoch that went back**: a machine was suspended for 2.9 s, and its time of day set back by 2.99 s meanwhile. Both of its clocks had thus stood still, which no lease survives. It is outside the assumption that clocks run at nearly the same rate, and a known limit. The seed still fails.

## Three more fixes

- **A late greeting** (90e402c). The survivor of a rebuild adopted whichever new log it had last heard. In 52816 that was one from the rebuild before, in a message 8 s late. It was first taken for a loss of time only.
  A separate check injected such a greeting after the new log had opened, and 100 to 250 ms of acknowledged events were left in a region that status then said to empty. Incarnations are random, so they have no order.
  A new log now names the one that it found recorded, and is adopted only if that is still so. No timer is involved.
- **A cap and a holder that wakes** (d31a061). The first try refused a price above the cap only if the holder's last finished tick was over 1 s old, to spare reads a wait after every cap. It took two more fields, and failed 3 of the test's 24 runs, presumably as a tick can finish between waking and hearing of the cap.
  The rule that stayed has no time in it: a holder gives no price above a cap that it knows of. Those reads wait for one step. A holder that wakes and has *not* yet heard can still give the old price, marked partial, for as long as its lease runs.
- **Orders are asked after every 100 ms**, not 200 (1829226). A takeover takes 1.8 s, and in 45829 the simulated operator's limit of 2 s fell just before the next question, every time. This only adds margin. The real command allows 4 s.

That last change shifts every seed's schedule, so that 45829, 52816 and 58554 now pass shows little. The first two fixes have tests that fail without them.

## Chaos

| commit | seed | minutes | faults | events | reads | violations |
|---|---|--:|--:|--:|--:|---|
| c36c8cf | 425718936 | 60 | 221 | 4,469,464 | 4,599,258 | **2**. A `price_stale`, answered by 67ab692. And a `stuck` zone move: its log waited for a node that had died while leaving, [as it should](faults.md#waits), and `chaos` started that node only afterwards. [It no longer waits](../chaos.md#the-last-changes). |
| c36c8cf, with a witness | 3893908031 | 60 | 211 | 4,461,160 | 4,767,607 | **1** `admission`, fixed in 47d42c5. |
| 67ab692 | 425718936 | 30 | 110 | 2,285,912 | 2,391,892 | **23**: see below. |
| 67ab692, with a witness | 3893908031 | 30 | 102 | 2,237,939 | 2,401,392 | 0 |

None of the four lost an event, miscounted, put an epoch out of order, or broke a cap or the history. The record of the third was lost before it had been read, so it was traced by new runs on crowded cores, and in the simulator:

- Three `price_inputs`, in calm after `cut+region_power_loss`. **That was a wrong answer.** A newly smoothed cell waited a fixed time for its neighbours, and when that ran out first it was priced as if they were all at 1.0.
- Twenty `stale`, with watermarks up to 12.9 s old. A new holder whose cell was waiting so went back to the watermark of its range's last step. A three-minute run (seed 674919982) met it too.

[The wait is now ended by evidence, and not by a timer](../smoothing.md#turning-it-on). These ran while that was being built, most of them beside many other clusters:

| commit | runs | violations |
|---|---|---|
| 4be95cd, on cores that were starved on purpose | several short ones | `stale`, `paused`, `stuck`, and the `price_inputs` that gave the cause |
| 0cb3c55, seed 425718936, on crowded cores | 30 minutes | 16 `stale`, in two spells. The first came while the machine was starved; the second was not looked into. No `price_inputs` |
| 0cb3c55 to 21515a4 | about 15 of three minutes | About 12 had none. The others had a few `stale`, while acks took 400 to 700 ms for want of CPU |
| b0e8ab3, seed 43274 | one | `price_stale`: a range vouched too early for a silent cell. Fixed in 21515a4 |
| Runs of zone moves alone | | `taken_over`, which was [the checker's mistake](../chaos.md) |
| 4be95cd to a9f6a08, with a witness | [44](witness.md) | None |

Then the first seed, and a new one with a witness, were run at each later fix. Each run was stopped when the next fix came.

| commit | minutes | faults | events | reads | violations | with a witness (907071466): faults | events | reads | violations |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| ccb417e | 12 | 52 | 925,524 | 1,025,723 | 0 | 42 | 912,207 | 984,599 | 0 |
| 5648ecc | 26 | 102 | 1,965,331 | 2,020,842 | 0 | 94 | 1,965,681 | 2,134,821 | **46** |
| e4e5112 | 13 | 52 | 943,907 | 1,029,317 | 0 | 43 | 945,579 | 1,008,089 | 0 |
| 6c54b96 | 20 | 75 | 1,495,865 | 1,506,762 | 0 | 67 | 1,393,559 | 1,530,489 | 0 |

The 46 were 22 `price_stale` and 24 `price_inputs`, and **wrong answers**: a neighbour's target lapsed by the clock, which e4e5112 fixed. A three-minute run at ccb417e (seed 3993953755) had one `stale`, in a read of many multipliers, which 6c54b96 fixed.
At 09400a9 both seeds had no violation in 43 minutes, when their machine was shut down before the final checks, and none in 20 minutes more (76 and 77 faults).

| commit | seed | minutes | faults | events | reads | oldest multiplier in calm | violations |
|---|---|--:|--:|--:|--:|--:|--:|
| 1829226 | 425718936 | 60 | 232 | 4,482,792 | 4,576,040 | 1.6 s | 0 |
| 1829226, with a witness | 907071466 | 60 | 213 | 4,541,117 | 4,851,942 | 1.4 s | 0 |
| e8fa5f0 | 425718936 | 8 | 36 | 677,226 | 733,077 | 1.1 s | 0 |
| 644b3db | 425718936 | 60 | 223 | 4,416,737 | 4,554,429 | 1.5 s | 0 |
| 644b3db, with a witness | 907071466 | 60 | 213 | 4,530,414 | 4,768,459 | 1.4 s | 0 |

Earlier long runs of this round, at 0b6e0f9, found `published_ms` trailing its inputs ([prices in the log](../prices-in-the-log.md)). Those at 86b1b9f could not get their ports, and four at bfcdf82 and e4f1492 were cut off, with no violation until then.
[The outside check](../outside-check.md) has a page of its own. It ran once more at bc6cd45, on one busy machine with a witness (seed 1042933094, 22 faults, 5.8 million events). It found nothing unsafe,
but **15 multipliers were late**, by up to 4 s, just after the witness was killed and 9 s after a disk was wiped. [The cause was in smoothing, and not in the witness](witness.md#the-outside-check).

## The gates

| at 70597a8, scale 0.3, nodes on 4 cores of a virtual machine, 3 minutes in the windows | measured | limit |
|---|---|---|
| A node killed; frozen | fresh 534 and 395 ms; a multiplier missing for 2.1 s | 2 s; 3 s |
| `concert` | add 29 s, remove 16 s | 60 s |
| | **longest pause 1.5 s; fresh 1,274 ms, ack 157 ms, single read 101 ms** | 1 s; 500, 100, 20 ms |

The concert's 50,000 events a second and its two further nodes shared those four cores, and used three of them on average. At the full load, on separate machines, [it paused nothing for over 0.4 s](catch-up.md). The ten-minute cut is on that page too.

At 09400a9, on a busy machine, the same concert paused nothing for over 0.39 s, added in 25 s and removed in 22 s. Acks took 81 ms, 300 cells 74 and events showed in 306, but **single reads took 40 ms**.
A steady run at 0.4 on 4 cores of that machine was stopped after three minutes, with **single reads over 20 ms in 5 of 39 spans of 5 s**, and at most 22.

**Thirty minutes at the full load, on 8 cores** (9b6ca99; [the report](results/full-load/steady-8-cores-9b6ca99.json)). No answer was wrong in 6.7 billion events, and none was shed. The nodes took 5.0 cores and at most 27.6 GiB, and memory and disk levelled off.
**The gate was missed**: acks in 32 of 180 intervals, the worst at 8.6 s, with a median of 44 ms. The machine's other cores ran the whole test suite meanwhile, on the same memory, and two nodes' checkpoints were in memory for want of disk.
A bare loop of syncs had a p99 of 5 ms in a minute in which the gate held; it did not run in the others, so the cause is not known. It should be run again on a quiet machine. An earlier try was stopped after three minutes, as its disk was filling.

**Three more tries at the full load**, on 8 cores of a machine whose others ran `chaos`, the simulator and tests, with 83 GB of disk. No recount was wrong.

| commit | settings | |
|---|---|---|
| [09400a9](results/full-load/steady-8-cores-09400a9.json) | the defaults | Every limit on latency held in the first 158 intervals: acks 46 ms, single reads 11, fresh 307. Then **the disk was full**, and 45 million events were shed. Disk grew by 6.8%, against 5. |
| 1829226 | `--price-history-share 0.01` | The history of prices was blamed, wrongly: a node had 0.8 GB of it, among 8.4 GB of checkpoints. Those hold 31 minutes of events, and the sizing guide had said 15. It was stopped after 20 minutes, with 5.6 GB left. One read's p99 had been 38 ms, and acks were at 110 to 142 ms in its last minute. |
| [1829226](results/full-load/steady-8-cores-1829226.json) | `--history 5m` | Memory and disk levelled off, but **acks missed in 23 intervals**, by up to 7.8 s, and a multiplier's watermark was 2.9 s old. The first miss came as packages were being installed on the same disk. Nothing timed the disk, so the cause of the others is not known. |

**At 644b3db, at scale 0.3**, with every other core of the machine busy. Neither recount was wrong, and both gates were missed. The concert was not run again.

- [Steady, on 3 cores](results/full-load/steady-3-cores-644b3db.json). For 8 minutes it took 1.9 cores, with acks near 62 ms and **single reads near 21**. Then **it was overloaded for 20 minutes, and shed 91 million events**, on 2.7 cores.
  That began about when the machine's last idle cores were given work, and ended about when two runs of `chaos` did. The senders, on cores of their own, fell up to 139 ms behind too, so the cores had probably become slower. But an overload that sustains itself is not ruled out. A bare sync never took over 216 ms.
- A cut of 10 minutes, on 4 cores with the data in memory. It **drained in 275 s**, and shed nothing. In the drain acks took up to 98 ms, **single reads 45 and 300 cells 143**. The worst 10 s were in the cut, during that same busy spell: **403, 483 and 547 ms**.

A third pair of the timed runs against the first release, on another machine of the same kind, gave 489,000 events per CPU-second for c3c671e and 508,000 for f277dcd. The host held the first up for 48 s of CPU, and the second for 4.

**Overload**, at c883a9f, one run each, with the nodes on three cores of their own and their data in memory. Beside a flood of 25M events a second to one region, and one of 15M to both, an ordinary token's ack p99 was 160 and 267 ms, with nothing failed or partial.
`paused-owner` at scale 0.1 **missed its gate**: a checkpoint was 16.3 s old. The rest of it held. Two earlier runs had 13.4 s and 16.4 s, and the second had been put down to busy cores. The nodes' rounds had fallen into step; [now that they take turns](../checkpoints.md#nodes-take-turns), four runs held the gate.
