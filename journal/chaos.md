# Checking every read from outside

## The problem

A recount at the end shows that the regions converge. It says nothing of the reads on the way, and those are what a rider is
charged by. While faults go on, the right answer to a read isn't even known: sends are in flight, and some never get an answer.

## What we chose

**Two recounts for each read.** The watermark makes this possible. A read must hold every event acknowledged up to its watermarks, and may
hold only events sent before it returned. Counts, fares and distinct counts all grow with the set of events, so recounting those two sets bounds every figure.
No search over orders is needed, as a linearizability checker would do. The bounds were a single value in 15 to 48% of the cell reads of
runs at the default rate. A lost or doubled event stays in the totals, so a later read catches it even if the first doesn't.

**Judge behind a horizon.** An ack may arrive after a read that should have held it. So a call is judged only once every call that began before
its end has been recorded. That is a few seconds behind, so an hour-long run reports a violation when it happens.

**Recount by brute force.** Each read walks its cell's events. An incremental structure would be a second implementation of the windows, with bugs of its
own. The price is the rate: at the default one, load and checker together took 0.6 of a core after 7 minutes. At 12,000 events a second an 8-minute
record took 500 CPU-seconds to check, and the run fell behind.

**Keep doubt on the fringe.** An event that is never settled widens its cell's bounds for good. Ordinary senders resend until they get an ack. The ones that give up,
reuse identities or flirt with the age limit use six cells of their own.

**Say what is owed.** Pauses and staleness are violations only while nothing else is broken. The harness writes that into the record, lowering the claim
before each fault and raising it only after every node has called itself healthy.

**Power loss by a ledger.** SIGKILL loses nothing that was written. The node's file system wrapper notes each file's synced length and each unsynced name in a
folder beside the data, and the harness cuts the files back after the kill. It needs no root and no FUSE, and a node's files stay ordinary files.
To see that it bites, we made the wrapper forget the log's fsyncs, as if acks came before them. One region power loss then gave 1,479 `lost` and 386 `diverged`.

## What it found

No wrong count, and no epoch or owner out of order. All four bugs were in prices and freshness:

| rule | what was wrong |
|---|---|
| `price_reset` | A node that woke from a freeze took its leases back at once, with its own old prices. Clients saw 5.0, 2.0, 5.0 while the target stayed at 5.0. |
| `stale` | A planned change of a log's leader stalled the twin's watermark for up to a second. A multiplier's watermark was refreshed only once a second, and the two together passed 2 s. |
| `price_stale` | The fix for that vouched for 1.0 in a cell whose first events were still waiting to be counted. |
| `price_inputs` | A late pricing step was stamped with the time it was due, so its inputs were newer than its `published_ms`. |

## Where the checker was wrong

- It took a 409 to mean that nothing was stored. That is promised only of the reused identities, and the run had a new one in the same batch.
  Now an event is ruled out exactly when the region was known to have another version, whatever the status.
- It wanted a price's inputs to come from the windows open at `published_ms`. After its log had stalled, an owner published from windows that ended where the log did, marked
  partial. The promises allow that. In a fault the inputs must now fit some one moment since the fault began. That let an owner lag without saying so, so a
  publication seen promptly on a stream must also fit its own watermark.
- It killed a leaving node for good while a second replica of one log restarted, and called the wait that followed `stuck`. A restarted disk proves nothing, so the
  log was right to wait. Now it starts the node if status asks for it, and only if another node of that region has restarted.
- We first suspected the cluster when three of them turned `stale` in the same second. The machine had a load average of 194. A run now times a sleep and an fsync
  of its own and reports stalls. They excuse nothing, but they say where to look.

## Planted bugs that were caught by luck

The seed fixes the faults, but not which prices stand under which caps at each moment. So a bug that needs such a meeting is caught in some runs only.
Nine bugs looked as if they might. Each ran for its whole two minutes, without stopping at the first violation, and this is how often the rule that must catch it was broken. One run each, on two busy cores.

| planted bug | before | change | after |
|---|---|---|---|
| The twin's watermark passes its caps | In 8 of the seconds, after 2 of 7 cuts | It held caps back for 8 s in 16, by the time of day; now for 15. That is a grosser bug. | 3,705 times, from the fourth second on |
| A cap waits for the link | 17 times, in 2 of 7 cuts; 178 in another run | Long cuts, in which caps pile up | 1,511 times, in 90 of the seconds |
| A cell takes one neighbour's target for another's | 56 times | No faults, since neighbours are recounted only in calm | 257 times, in 47 of the seconds |
| A price misses a change of free drivers | 94 times, in 22 of the seconds, and not for 50 s on end | No faults, which widen the bounds | 146 times, in 36 of the seconds |
| A new holder jumps to the target; a restart forgets the pings | After 7 of 8 rounds; after all 8 | None | |
| A deadband is ignored; a lifted cap still holds; a cap for one product holds all | 671 times or more, within the first 20 s | None | |

The others are broken by nearly every publication, or by a fault that the seed always draws; that is from reading, and from one run or two. So a miss is now unlikely, but real processes can't make it impossible.
For given code, each of the simulator's planted bugs is caught by the same seed every time, or never. But a change of timing shifts the seeds, and the script for a zone that overtakes its last price
then missed it: that waited for a race. The new one loses the last prices and lets only probes cross, and catches it under each of its three seeds. The old script stays as a test.

## Changes to the checks, read a second time

Each had a separate reading, with two questions: was the old check wrong, and is the new one as strict?

| change | the old check | the new one |
|---|---|---|
| c04973b, a full disk counts as a restart | Wrong for a log of three voters: one dead and one restarted must wait, whatever restarted it. Right for four, which was the seed's case. | Looser: it would have excused the very wait that a9a5771 ended. Now a full disk doesn't excuse a log with four voters on four nodes. That also fails the [waits that are left](restart-rule.md#two-of-four) to such a log, as the old check did. |
| 0d81cc6, 64 nodes a region on separate machines | Not wrong, but heavy. | Looser beyond 64 nodes, since a standby that nobody forwards to was never read. Now the load stays on 64, and the final reads go to every node again. Making them in parallel changes no rule. |
| 4527c0a, a limit on dials | Wrong: the checker ran out of files. | As strict. The limit is the call's own, so no call ends sooner. |
| 3c677b2, the same limit in the link | Wrong in the same way. | As strict. A connection to a frozen node is closed after 5 s, which is when the mesh gives up on a silent one by itself. |
| a8d71cc, `price_reset` | Too lenient: an old watermark excused an old price. | Stricter, here and in the simulator. The wait that it adds to `TestZoneMoveSurvivesCutsAndCrashes` lets the handover start before the crashes, as it used to. |
| 7cc6c30, `price_inputs` on a stream | Kept. It asks more than the promises, which let a watermark be later than the inputs. | Unchanged. The only other way onto a stream is the publisher's own, and a line counts as prompt for half a second, so no later step can have moved the watermark. |
| b1b34d0, the two repairs above | As said there. | Stricter than the two that it mends. Against the checks before those, it still excuses a full disk unless the log has four voters on four nodes, and under load it still calls only 64 nodes a region. Read, not run. |
| a8d71cc, the operator spares east in `TestOverridesThatKnowNothingOfEachOtherShareNoEpoch` | Wrong: the script waited for a region that its own operator could wipe. | As strict. With the override's era taken out of the terms, it still fails, with two owners of one epoch. |
| a8d71cc, the wait of 12 s in `TestZoneMoveSurvivesCutsAndCrashes` | Not wrong today. Without the wait the handover also began inside the cut, in both of two runs, but only through [a gap in the rule](ownership.md#a-new-owner-must-have-seen-what-the-last-one-had) for steady prices. | It asserts the same, and a probe showed the new owner pricing inside the cut. It is gentler in one way: that cut no longer comes 1.5 s after a region's restart. Neither version asserts that the handover began inside it. |
| 79ceafc, status and `abandon` | Kept. | It only adds tests. |
| 3e98e82, `TestConsoleOfTheDemo` clicks until a cell is picked | It failed once, under `-race` on busy cores. That the browser missed the click is a guess. | Looser: a console that lost some clicks would now pass, though not one that lost all. It checks no promise about data. |
| 01f2d17 and e73bac9, the gateway's tests in made-up time | Wrong: a busy machine passed for a cut or an overload. | As strict in what they assert, which is unchanged. Ten planted bugs (in hedging, rebuffs, shared calls, staleness, the memory budget and cut detection) each failed the same tests before and after. They now run on one thread and without sockets, so the race detector and the end-to-end tests must find what needs either. |
| 852d76a, `TestAHeavyBacklogDrainsAtASteadySpeed` wants 3.2 to 3.6 s a second, not 3.5 to 5.5 | Too lenient: it passed with the limit on speed taken out. | Stricter: it fails that, and a speed a tenth too low. The floor fell because the speed was lowered on purpose. |
| f0327b8, the hedges' budget is earned only by quick reads | Wrong: a slow read could spend what the others had earned. | As strict, but both versions passed with nothing earned, and the test beside it with no hedging. With a limit of 9 s on each read they fail. |
| c92d382, a slow machine's test replaces the strained node's | It tested a rule that is gone. | It allowed 30 s to give up a lead, not 8; now 16, which is two of the spans that a rating needs. It asks for a quarter less load, not half the ranges. It fails if the rating doesn't move work, doesn't move the lead, never ends or ends early. `TestARegionThatIsBusyAllOverMovesNothing` allows only the change to thrifty, and fails without the margin. |
| 45512b1 and 680b85c, other addresses for fake nodes, Kafka and etcd | Wrong: another process could take the port. | As strict: no assertion or timing changed. Read, not run. |
| 25c6391, `TestTheFirstFormatIsStillRead` is gone | Not wrong. | It went with the code that it tested. |
| 5e95168, the README's commands must show three acks, not two | Not wrong. | The same, with the ack that the README now prints. Read, not run. |
| a167367, `TestOverrideOfEntriesThatNoDiskHoldsAnyMore` waits for the others to elect a leader | Wrong. In seed 1 all three logs ended at entry 74, where the override forked. So nobody deleted a log, no entry was lost, and a replica that held them all was rightly elected. | As strict, and its assertion is the same. In all three seeds the others' logs now pass the fork and are deleted. Each seed fails if status doesn't tell of the loss, if the log doesn't wait, if the operator's word is ignored, or if a deleted log leaves no floor. Of 30 seeds the old script fails one, and the new none. |
| 9c929d8, each hedged read has 9 s | Too lenient. | Stricter: it only adds limits. The tests fail with no hedging, with no hedges earned back, and with no budget. |
| ed7c50a, a slow machine gives up its lead in two spans of a rating, not 30 s | Too lenient. | Stricter for spans of 8 s, but its limit followed the code's constant: with spans of 20 s it passed, and the old one failed. Now it says 16 s. The test of machines that are slow by turns fails without the hold. |
| 34ee435, the slow subscriber's test is split | It tested a rule that is gone. | Looser: the mailbox had lost its checks that it keeps each cell's newest, and charges for what is being written. They are back (bb98b52). |
| 933d88d, one full disk | Its last assertion no longer fitted. | Looser, as nothing took its place. It now wants `unavailable` with one full disk and no leader (bb98b52). |
| 3c5ceec, the hedges' budget | It tested a rule that is gone. | Looser: a smaller burst passed. No longer (bb98b52). |
| f66ef6b, and the tests that 0961863, e4a6708 and 1a286e8 touched | Not wrong. | As strict. |
| 42e77a8, a script for a planted bug | Not wrong. | The same check, but random seeds are no longer claimed to reach it. |
| 8df3ae6, a deputy heeds only its own process's bulletins | It tested a message that has changed. | Stricter. 2488cae then gave its standby 12 s to settle, not 3, and changed no assertion. |
| 9992185, a deputy whose publisher fell silent bids as ahead | It tested a rule that has changed. | As strict. It now checks both the fitness and the flag (1c16770). |
| 9992185, the new scenario of a starved publisher | It was given 32 ranges and 100 s while drafts of the fix were failing it. | That was gentler than first written, and not needed: 89e043b has the drawn ranges and 150 s again. |

### Since c3c671e

| change | verdict |
|---|---|
| cb740bc, the simulator judges prices by their values | Stricter. The check that a new owner had read as far as the last went with the mechanism, and the check on `previous` covers what it was for. |
| 6ecacf5, a takeover is known by its term | Looser than it had to be. Any rise of a term counted as a takeover in a run with no `zone move`, so a zone's going home after a witness's takeover was never judged. Nor was a plain change of holder near a takeover. Both are now, and `TestOnlyAnOverrideExcusesAReset` fails on the old rule. The system needed no change. |
| 86b1b9f, `insist` gives up on a region that is being rebuilt | As strict: only a rebuild in place sets that, and the old simulator had none. |
| `pass` unwinds a script that has failed | As strict. The first error is kept, and the recount still runs. |
| The tests of deputies, vouchers, floors, gatherers and the hedging of multipliers, and six planted bugs | They went with their code. A publisher that trails was planted again. |
| The other tests that left `state/replica` and `pricing/price` | Looser in two things that still exist: nothing showed that a publisher forgets a rested cell, or that a lagging holder gives way to a standby that is recovering. Each has a scenario now, which fails without it. |
| `price_reset` and `price_rate` rewritten | Stricter across owners: they want the exact `previous`. The rate is four a second because the promise is. |
| `price_inputs` allows 250 ms | Right: `published_ms` is now rounded down by that much. It still stops at the end of the call. |
| `Lost` lasts a whole round | Sound. It excuses only a leap of the term away from the lost region, and even then the price must go on from the last that crossed. |
| What `abandon` excuses | Looser than it had to be: the inputs of the twin's prices were excused too. No longer, and three such rounds pass. |
| `damaged_etcd` | Stricter: a node that stops is a failure. |
| `chaos` missed a holder that never finds its lease over, in 2 minutes of freezes | That was the wrong fault for it. With `partition` it is caught, by 67 reads that went back, and it is planted again. |
| The witness's scenarios begin after 15 s | They are new. What they pass over is a planned handover of 100 ms, which is within the promise. |
| `TestOverrideOfEntriesThatNoDiskHoldsAnyMore` cuts the others off, in place of a slow disk | As strict. Its assertions are the same, and it now makes sure that they have heard of the override. |
| The simulated operator rebuilds and wipes when told to, and an overridden region's earlier reads are excused | Stricter: such a run used not to be recounted at all. |
| The registry's tests go through the child process | As strict, and one has lost an excuse. The damaged leader's members can't be counted once it has ended, so that test relies on its reason for ending. Read, not run. |
| Slack for a slow follower | The planner changed, and the test didn't. |
| 8a81b7a, filler in `TestOnlyTheClientWithTheMostIdentitiesIsRefused` | The staging was wrong, as an idle log needn't trim. As strict: it fails if a snapshot loses its charges. |
| The test of endless cells | It is new, and bounds the cells that are taken. Read, not run. |
| The gateway's overload tests moved to `admission` | Each has a successor there. The test of capacity has the same numbers. Read, not run. |

### Since e4f1492

Reading the new code found one bug that every check had missed. A range's [repeats](hot-cell.md) could add up to more events than a piece's reader allowed, so a hot
range wrote checkpoints that passed for sound and could never be loaded (d1e8286). The simulator's repeats are far too few to reach that limit, and `chaos` sends none.

| change | verdict |
|---|---|
| The checks of the history, read for the first time | Looser than the guide: any takeover excused a gap, in either region's publications. Now only the destruction of the owner's own disks does. Runs of `takeover`, `region_loss`, `abandon`, `region_death` and `region_isolation` pass, with 75,000 publications. Only the outside check asks for their order. |
| Odd seeds give 14 of a zone's 32 places to products | As strict. All the older planted bugs are still caught, with seed 1. |
| `price_inputs`, `price_step` and `price_stale` know formulas, deadbands and smoothing | The same for a cell that has none of them. At first weak for smoothing: a run recounted from 1 to 125 publications' neighbours, and two planted bugs were not caught. Since the first zone has one lasting rule, "a cell isn't woken by its neighbours" is, though by a single read. "A checkpoint leaves out the neighbours' targets" is left to a script in the simulator. Drawn rules now act in the other zones only; the four other bugs in rules that were run again are still caught. |
| f277dcd, a term that rose by one counts as a takeover | The old rule was wrong: it allowed for a hand-back that had not happened. A move and a hand-back are judged as before. |
| f277dcd, spoiling a log's only disk forfeits its acks | The old rule was wrong, as the runbook says that they are on that disk alone. It applies only to a region that an override has forfeited already. |
| 98b3198, `TestASlowWritersBodiesDoNotStopAnothers` spaces its requests | Not wrong. That fills the memory better, but lost the burst. It now does both. |
| 98b3198, `TestOneClientsPastReadsDoNotHoldUpAnothers` | Stricter in its crowd, but it had four times the memory, which it doesn't need. That is undone. |
| `TestASenderThatNeverWaitsIsRefusedBeforeItsBodyIsRead` | Stricter, but its limit followed the code's constants. Now it says 650 ms. |
| Other tests take their spans from `timing` | The same numbers, but for the twin's silence (667 ms, not 600) and how near the clock a range starts (250 ms, not 300), which follow the code. |
| 2f2e759, a wrongful takeover may also show as `not priced` | As strict for the system: the script and its assertions are the same, and it only fails sooner. |
| 97a4f15, a script for a deposed holder's step | The same check, but random seeds are no longer claimed to reach it. |
| The tests of hedged reads | They went with their code. A frozen replica must still be passed over within 9 s. |
| `TestAFrozenReplicaIsPassedOverUntilItWakes` | Stricter: suspicion has 51 ms, where it had no set time. |
| `TestARegionThatIsLoadingSpendsLittleOnRefusingReads` | It tested a rule that has changed. It now checks both cases, with the same bound. |
| `TestLittleOfAStreamWaitsInTheKernel`, the coordinator's ports, and the repeated order in `TestARebuiltRegionReportsTheClashesOfItsTwin` | As strict: only the staging changed, and a real order is repeated too. |
| The outside check accepts the refusal of a cap that ran out while it was resent | The old one was wrong. It excuses only a refusal that names `until_ms`, once that has passed. Read, not run. |
| The outside check's `inputs` and `still_right` | Stricter: they take in steered cells, and the history's watermarks. Read, not run. |
| Exact answers, the deployment files, and the Python and Kafka clusters | They gained fields, the witness and a product. As strict. |
| Two of the simulator's 43 planted bugs were no longer caught | Both had been caught by luck, which changes of timing took away. The digests covered for a log that didn't notice what it had forgotten, so that scenario now wants the log's own word. A zone that overtakes its last price slipped through 1,000 seeds, and now has a script. |
| cf94847, a drop to a ceiling may lack `neighbours_target` | It follows the system, and excuses only a fall to exactly a cap or `max`. Otherwise stricter in `chaos`, which no longer excuses the dip when smoothing is turned on. |
| The storm with smoothing leaves out the jump of many clocks | Sound: it wants the cluster to settle, which no run owes after that fault. Seeds 134 and 194, which had failed with it, pass with it now, so their cause was not confirmed. |

### The last changes

| change | verdict |
|---|---|
| 6f92953, a term that leaps past a takeover's second is that takeover | The old rule contradicted promise 6. It also excuses two unseen moves across that second. |
| e11c58c, no data is abandoned while the twin is emptied | The old operator destroyed the last copy. Nothing more is excused. |
| With an odd seed, the last zone is always priced by free drivers | "A price misses a change of free drivers" was no longer caught without it. Two zones are left to the default rule, of three. |
| "A cell isn't woken by its neighbours" is planted in the simulator | `chaos` caught it in some runs and not in others, so it is still weak on smoothing. A script catches it every time. This move had no second reading. |
| A second seed for a planted bug that `chaos` misses | **Rejected**, as running until it passes. |
| A leaving node that a log waits for is started as soon as only operations are left | The old order was wrong: a zone move, if it was ended before the removal, waited 90 s for a log that waited for that node, which nothing had started yet. The node is started on the same conditions, the operations end in the same order, and each has the time that it had. |
| The outside check's `still_right` and `good_request` | The first follows the deadband's definition. The second was too wide, and now wants `invalid`. |
| 0d4a850, that change, read again | As strict. Only faults that are already over can restart a node, so the conditions are the same when they are tested earlier. A round has one removal at most. |
| 4ce69ca, a term may leap by as many moves as the round ordered | The old rule was wrong: two moves between two sightings are no takeover. It counts the moves of every zone, but a round has three at most, and a takeover leaps by the seconds since the last. Nothing tested the allowance; two doctored histories now do, one on each side of it. |
| 077d222, four planted bugs are caught without luck | The old runs depended on luck. Three are the same bugs, with longer cuts or with no faults; the two without are no longer shown to be caught under faults. The fourth, a watermark that passes its caps, was made grosser. A finer one than before, which holds caps back for 100 ms in 200, is now planted as well, and the log's seeded test catches it every time. The checker's own test holds `cap_broken` to the millisecond. |
| 754aa2d, the simulated operator begins a rebuild again when status says that it can't end | Not wrong: seed 42361 was a real bug, and this is its cure. Looser, since a new way into that state would be cured in silence. The tally now has `rebuild that could not end`, and the script must reach it. It fails no seed, so a rise there has to be noticed by whoever reads the tally. |
| b5a3253, `TestOperatorCanGiveUpEntriesThatNoDiskHolds` allows lost prices, and rebuilds | The old test was wrong: it wanted health of a region that had lost prices which its twin holds. As strict: any other problem in either region still fails it, it recounts before the rebuild as well as after, and it ends healthy. It would pass a false alarm about prices, which the next test would not. |
| dc54235, `TestAnOverrideThatLosesNothingNeedsNoRebuild` lets its price rest first | The old test was wrong: its own events could move prices while C was down, so it did lose something. The assertions and limits are the same. The workload is narrower: the events that the west must send again are all trips, with no riders or drivers. |

The same reading found that a price which waits for its neighbours could still be vouched for too far, if its range was loaded a moment before. [That wait has been replaced](smoothing.md#turning-it-on).

The planted bug "a cut after a dead witness stops the prices" went uncaught at 5664e268, in three runs of three. Its seed's cuts stop the prices for about the 5 s that are allowed: at cd4a5653 it was caught by a few reads, of 5.02 to 5.04 s.
It now has `long_cut` in place of `cut`, which caught it in the first such round of both runs. The bug, the rule and its limit are the same. A separate check agreed, and found no violation in that run without the bug.

## The margins of the planted bugs

At 28737135 each bug for real processes ran without stopping at its first violation: for two minutes, or for 30 s if nearly every publication shows it.
A count of one in the test's own output says little, since the test ends the faults at the first.

| planted bug | times that its rule was broken | spread |
|---|---|---|
| The witness is slow to fence | 3 | Every takeover: 12.5 s, of the 10 allowed. It waits four periods of 3 s, and a busy machine only adds to that. |
| A cut after a dead witness stops the prices | 1,871 | Both long cuts, throughout |
| A price misses a change of free drivers | 175; 149 | 50 and 36 of the seconds |
| A cell takes one neighbour's target for another's | 388; 341 | 61 and 70 of the seconds |
| Of two pings at one time, available wins | 50; 104 | 22 and 37 of the seconds |
| A new holder jumps to the target | 119; 161 | After most rounds, and again in the history |
| A holder never finds its lease over | 734; 627 | 12 and 11 of the seconds, in most rounds |
| A merge undoes a lifting | 12; 12 | Six caps in each region, at the end |
| Each region keeps its caps to itself | 6; 6 | Every listing of the second region, at the end |
| The other 25 | 180 or more | |

Three bugs are certain within seconds, but show only in the last reads, which a cluster that doesn't drain never gives. That hid one of them once, on starved cores.
They now run for 30 s, and "each region keeps its caps to itself" with no cut to drain.

In the simulator, the rarest that random seeds must catch are a majority of pledges (3 seeds of some 160), ack before fsync (4 of 170), a holder that doesn't read as far as its grant (6 of 200)
and trimming too early (7 of 175). They have 1,000. Four depended on too few:

| planted bug | before | change | after |
|---|---|---|---|
| A deposed leader keeps its proposals' identities | 2 random seeds of some 170 | A script | 3 of 3 |
| Voting on an old disk | 1 of its script's 2: in the other a price went wrong, and ended the run, before a count was read | The script reads counts every 50 ms, under 4 seeds | 4 of 4 |
| A checkpoint leaves out the neighbours' targets | 2 of its script's 4, as a new holder's announcements mended the replica | A second script restarts every node at once | 3 of 3 |
| A log starts over before its twin has all of it | 1 of its script's 3, as what was on its way mostly arrived | A second script cuts the link just before the order | 3 of 3 |
