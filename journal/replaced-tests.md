# Are the replaced tests as strict?

**The problem.** Dormancy, marks, `init` and version 4 removed or renamed 94 tests, and changed many more. A test of a fault can stay green because the log now refuses, and the fault never comes.
[log-tests](log-tests.md) and [checking-recovery](checking-recovery.md) list the replacements.

**The check.** Every change to a test, judge or model since 49e901c7 was read beside the old version. Then:

- Where `region resume` can still reach an old case that the replacement left out, the old script was written again with a resume. This found two faults.
- Doubtful tests were run without their safeguard. This found one that had become empty.
- Statement coverage of the log's tests and the simulator's scripts was compared with that at 49e901c7. This found little: 12 blocks of unchanged code are no longer reached.

The tests on real processes and the models were only read.

## Fixed bugs that had come back

| bug | what the replacement left out | fault | now |
|---|---|---|---|
| LOG-31, LOG-37 | Abandoned nodes used to acknowledge before a further override or a rebuild. The replacement had them do so after it. | A replica took all its entries from before the rival's last override or rebuild for given up. But that gap begins at the twin's position. So 10 of 10 events were dropped, outside any gap. | A log that has been resumed, and not admitted since, keeps its entries until the twin has them: `TestWhatResumedNodesAcknowledgedOutlastsALaterReplacementOfTheSurvivor` |
| JUDGE-2, LOG-3 | No script priced under a slow clock after a resume. | The prices joined the history behind the twin's cursors, and no gap had them. The twin's watermark was past such events too. | A refused log declares what it committed behind the twin's position: `TestPricesResumedAfterAnOverrideWithASlowClockStayInTheHistory`, `TestNoWatermarkOfTheTwinMovesOverWhatItHasPassedOver` |

Both fixes rest on `State.resumed_ms`, and all three tests fail without it. To drop only what lies in a declared gap would be simpler to state. It was not built: an override declares its gap only once it is admitted or rebuilt, and may need that replica's vote for either.

## Without the safeguard

| taken out | test | fails |
|---|---|---|
| sparing identities after an override | `…ReachesTheTwinAtAnyAge`, whose age limit rose from 20 s to 40 s, and two others | yes |
| salvage goes by the twin's position, not the time | `WhatDisksFromBeforeARebuildAcknowledgedReachesTheTwinOnce`, likewise | yes |
| shipments only from the recorded life | `LateShipmentsOfADeadHistoryDoNotMoveTheTwin` | yes |
| the same, at both ends | `NoWatermarkOfTheTwinMovesOverWhatItHasPassedOver`, and LOAD-7's test | yes |
| a position names its override (LOG-34, LOG-38) | `AbandonedNodesThatReturnAcknowledgeNothingAndJoinTheAdmittedLog` | yes |
| a strayed range refuses counts | `…DoesNotShowThemTwice`, `…AComparisonThatItMissed` | yes |
| a range that missed prices refuses its history | both `ARangeThatMissedPrices…` | yes |
| a comparison that proves nothing clears no range | `…AComparisonThatProvedNothing` | **no**, though it did at 49e901c7. Its log was refused for a lost price, so nothing was compared. It now has no surges, requires the admission, and fails |

## Restored

- A leader's change while the twin takes the events of two sides (LOG-31), and a range at the abandoned side's last entry (LOG-38). Neither had a test left. Both are in `resumed_sides_test.go`.
- A changed batch of one that the twin has trimmed (ROW-8), and a foreseen entry (STATE-19). Scripts used to reach those by chance.
- The simulator's operator gave up any order while status said that a log could not be resumed, or at a final refusal. It now does so only in a region that may have lost something.

## As strict, though changed

- `Reboot` is what `Kill` used to be. Wiping the third node of five likewise keeps that node from proving its disk.
- The added waits are for the twin's verdict or the 30 s after an override. The assertions after them are the same.
- `givenOut` was an excuse, and `tameClocks` had one caller, whose replacement has calm clocks.
- The slow survivor's script has 6 seeds, and had 2.
- The deleted tests of founding, tickets, eras, bequests and mixed versions went with their code. Each of those bugs has a test of its symptom, but for EDGE-17, which can't arise.
- A Kafka topic that is made anew is now recounted, where the source only had to stop.

## Excuses that a judge gained

| judge | excuse |
|---|---|
| chaos | Without a witness, a zone's term may leap in any round that may stop a log, if the zone keeps its owner or a move was ordered. It can't be held to the stride of 32, as two logs may propose their floors at once. |
| simulator | A read during a spell of wrong clocks in its own region may be later than its successor's date. Before, only a spell in the successor's region excused that. Both are held to `as_of_ms`. |
| simulator | Seeds no longer fail a step that was committed long after it was drafted, as its date now follows its commit. `TestAStepThatWasLongOnItsWayIsNotCommitted` checks that. |
| simulator | A read that a step in flight may have replaced is judged only once the log confirms it. |
| simulator | The new fault that resumes old disks excuses the order of epochs, and which price was in force, for the whole run. |
| its operator | It empties one of two histories after an override with a damaged disk too, and may pick a second node for that, if status names it. After a loss, it gives up an order that is refused for good. |
| planted bugs | Three accept further symptoms. An ack before fsync and a majority of pledges are now left to scripts, where seeds used to catch them. |

Two excuses were wider than the documented assumption: a read needed no gap after every disk was put back, even if the twin had later entries, or for future commit times of a region that ever ran ahead. [Both have been narrowed](undeclared-losses.md).

## Weaker than before

| test | what it no longer asks |
|---|---|
| `NoWatermarkOfTheTwinMovesOverWhatItHasPassedOver` | The watermark stands still, and doesn't go back. Every variant asks for a gap if the watermark had passed the events. |
| `PricesResumedAfterAnOverrideWithASlowClockStayInTheHistory` | A cursor gets those prices only by scanning the gap again. The Kafka sink doesn't, but [reports the gap](undeclared-losses.md). The survivors' disks are from after the last admission, since older ones give a lower epoch. |
| `PricesOutlastAnyNumberOfRestartsInOneCut` | No override after its 130 restarts. The script above has 8 and an override. No list grows with restarts in a cut now. |
| `ADiskThatReturnsAfterARebuildRejoinsAndStrandsNoRange` | Events that the override gave up are in a gap, and used to count. |
| `TheTwinAdmitsOnlyOneOfTwoLogs` | The survivor may join the abandoned log. It has acknowledged nothing. |
| `AbandonedNodesThatWentOnKeepTheirLogBesideAFurtherOverride` | An override from an empty disk is not taken through its rebuild to one log. |
| `TwoLogsOfOneRegionBecomeOne` | The two become one only after the heal. |
| `ATakeoverIsObeyedAfterTheLeaderWasPaused`, `…ByALogThatItsTwinHoldsBack` | The term rises by a stride, and not to the time of day. |
| `OnlyARegionThatProvesItsDisksResumesOnTheWitnesssWord`, `…StaysRefusedWhileItsTwinIsSilent` | Prices after a power cut in a cut, or with the twin silent. |
| `WhatTheTwinHoldsComesBackAfterAnOverride`, on real processes | The metric of differing ranges, now in `TestRangesThatDifferAreCounted`, and uncrossed events that the rebuild must wait for, which a refused log can't take. The log's tests have those by a resume. |
| `OperatorCanGiveUpEntriesThatNoDiskHolds` | Before the rebuild it goes by status, and not by a recount. |
| the marked tests of EDGE-14 and PROM-12 | Both still happen: a file that two releases send to the two sides of a cut counts twice, and a raw stream can trail a read. They are now assumptions. |

No test reached `mostLackApplied` (STATE-18). `TestAReplicaThatThePlanHasDroppedWaitsForItsReadersOnlyIfItIsAheadAlone` now does.

## A second reading, from 03c82c55

The split of the log, shedding, probation, areas and the fixes of the open bugs changed tests again. Each change was read beside the old version, and the doubtful ones were run without their safeguard.

### Restored

| test or judge | what had gone | now |
|---|---|---|
| `ANodeThatItsOwnDataHasFilledMendsByItself` | The ballast mended the node, so the test passed without the giving up of a checkpoint, which no test then reached. | The disk is full without its ballast. It fails without that safeguard, as it did before. |
| The simulator's ledger, and `test/promises` | Every gap of lost disks is `open_ended`, so its end was no longer checked, even under right clocks. | An open end excuses only an ack that was ahead of the true time, or on real processes a run whose clocks were set. |
| Four tests of a cell that waits | They need the range down in both regions to reach the wait at all. But what is left of PRICE-18 and PRICE-21 had lost its marks. | Two marked tests, and their lines in the known issues. |
| `ARegionMendsAfterAOneWayCut…` | It has one seed, and three of six fail. Their traffic outgrows the disks: seed 3 fills them with no cut. | It stays. A second script has four seeds, which must mend and be trimmed within a minute, before they are given room. |
| `TheStartOfAFloodMakesNoReadPartial` | It passes in the throttle's model, and lost its mark. On real processes [the bug remains](bugs/ROW-29-start-of-a-flood.md). | A line in the known issues. |

### As strict, though changed

- `ALossIsFoundThoughTheDisksWereCalledTheLatest` failed once a new leader waited a second before it passed the lead on. The tests gave their order for one second only, and it was still waiting. They now give it until it is done or refused, as the dispatcher does.
- `noteCopy` asks for a gap where the old judge asked for none. `test/promises` and `test/outside` lost most of their excuses for lost acks and lower epochs.
- `BothRegionsThatRanAheadRefuse…` wants exactly one problem, the doubted leap, where it wanted none.
- `ASteadySurge…` lets a freeze of up to four minutes end before recovery is timed. Reads are judged meanwhile, and the limit is the same.
- The simulator's ballast takes room only beside small reserves. The storms' full disks have none.
- The planted bugs moved with their lines. One removes a new assertion too, so that a judge must see it.
- The tests of the throttle, the ledger, the gaps and the study moved with their code. Four of admission went with the window of requests, and `overload_test.go` has their cases.
- The tests of the log's segments gained salts and overwrites.

### Weaker, by design

| test or judge | what it no longer asks |
|---|---|
| `AClientsOwnWritesComeBeforeItsReads…` | Reads came first. Now writes do, as promise 10 says, and reads keep a twentieth. |
| `AnOutageCopiesOnlyWhatIsOnOneDisk` | That nothing is copied. It counts the copies exactly. |
| `AStallsBacklogOfTheTwinDrains…` | An upper limit on intake. It wants the backlog drained. |
| The simulator's check of `as_of_ms` | A time that had yet to come when it was given, if an operator's takeover then overruled it (seed 7106077: a log 90 s ahead). The guarantees except takeovers. The new owner could only keep it by pricing nothing for that long, and in a cut it never hears of it. |

### Found by fresh seeds

| seed | fault | fix |
|---|---|---|
| 7105289 | A takeover beside a twin that holds the log's time back waited 8 s for each order, and an order lasts about 3 s. So it took effect again and again, and the command never ended. | The wait counts from the start of the hold. |
| 7109825 | After overrides in both regions, the east's ranges had strayed, and miscounted the west's events. Status blamed the region whose events differed, so it asked for a rebuild of the sound one. | A digest says whether its copy has strayed, and that counts for more. |
| 7112101 | None of the system's. Every disk was put back, and then one node got a copy from the stretch that this had undone. Status named the two histories, as the runbook says, but the simulator's operator heeded that only after a restore of both regions. | It also does after every disk of one is put back. |
| 7114501 | A second override from an empty disk led an empty log, beside the abandoned nodes' that the twin had admitted. Neither gave way, and a new node went back and forth between them. | A log that was never paired gives way to an earlier one that the twin has admitted, even while it runs. It did so already after any restart. |
| 7116934 | None that the guarantees cover. A holder that led a log of two running voters was paused with its clocks, 40 ms before a step's date. As it woke it gave the price before, with a right `as_of_ms`. | At first an excuse, `woke_before_date`. It went with the fix: see [JUDGE-6](bugs/JUDGE-6-a-woken-holder-gives-a-replaced-price.md). |
| 7119732 | **An undeclared loss.** A greeting from before a rebuild came late, just as the emptied region's log was admitted. The log took that for a founding, and declared no gap for what its disks had acknowledged. | It goes by the greeting that admits it. |

The simulator's operator no longer restarts the witness after a takeover, and wrong clocks no longer excuse a range without a checkpoint. 600 fresh seeds passed without either, but none of them had a takeover that the witness missed.

Four tests then failed only under the race detector, and each was mended in the code, with its limits as they were. Its pools drop a quarter of what is put, which showed a block's unpacker to be 278 KB; it is now 9 KB, and decodes as fast.
It makes `slices.Grow` allocate twice, which a piece's reader now avoids. And on a slow machine the client sent the stretches between refused events a few at each beat: 43 to 53 requests on an eighth of a core, and now 20.

`chaos` blamed a stampede for a send whose event was 90 s ahead on purpose. An earlier round's clocks had left the node in doubt, so it answered `unavailable` where it would have said `too_new`. The excuse `refusal_put_off` covers only that, and two doctored records hold it to mistimed events.

Also read again, with nothing weakened: the quorum reads' tests and planted bugs, the naming of the excuses, the blocks' tests, and the window of moves, which now allows one listed copy for each log.

## A successor under a lower epoch

Seed 7200265 failed "not in force at its first read". A zone's term rose while a committed step waited for its date. A read gave the price in force under the new epoch, and the history has its successor under the old one, so the judge took that for earlier.
The judge now orders by version within a region, if the successor is dated after the read's `as_of_ms`. That is looser for a first read, and stricter for a last. A second reading found no wrong answer, and added the condition on `as_of_ms`; it did not trace streams or mirrors.
Promise 6 says that a new epoch may give the last publication, where here it gave the last that was in force.

## An elector that was started again

`TestALogGoesOnWithoutALaterHistoryThatHasNoEntries` required the elector to be down at the instant when a leader was first seen. The simulated operator starts it again as soon as the command ends, which can be up to 250 ms before the script looks.
The script now requires that the elector was seen stopped before then. Its check of who leads, and its limit, are unchanged.

## A second reading of the changes since 5727bcf5

Most only follow a renaming. These did more.

| change | verdict |
|---|---|
| `area_lacks` and `area_partial` allow a clock's set offset; `area_order` is new | Sound. With right clocks they are as before. Under wrong ones the old rule took a date for the true time |
| Scripts' crowds skip dead nodes; two scripts await a leader; one waits 10 ms; `relievedOf` looks at every holder | Sound: set-up only, and the last is stricter. Seeds' senders still try dead nodes |
| The relays' script lost its partition | **Put back.** Every surge is confirmed in it. But the holder can't read log 0's events either, so its standby rightly relieves it after 1.1 s, and the next step then asked the wrong node. The script now awaits the lease's return |
| Two scripts no longer lose the word of the caps | Sound: that message is gone, and its successor goes to the actor that they stall |
| `serve`'s tests declare four cores | Accepted. Their limits are those of unpaced rounds, so they say nothing of one-core nodes |
| A planted bug moved from seeds to a script | Sound, and still caught |
| A backlog stops at a lag of 600 ms, not 300 | [The design changed](catching-up.md). A new test bounds it from both sides at 300 |
| The elector that was started again, above | Sound |
| `TestAPriceFromAfterTheBackup…` | **Replaced.** It failed 1 seed of 40, where the planner had moved the range off the node that it asked. It now asks every replica, and its bug is planted |
| The growth tests' budgets | Chosen after the counts, so they catch a regression and prove no target. Pulls and answers may come to 900, where the pace aims at 700, and by default only 24 nodes are counted |
| `chaos` and `test/outside` hash each cell | CI's run of all faults now has `--passive --default-ranges`, with warm standbys in half of its seeds. Its other runs keep active ones |
| A passive copy counts as a standby, and one digest as a region's | Sound: three saved disks are still required, and any difference is still an alarm. While a standby wakes, `compare` may get a sampled window from the twin; totals never come that way |
| The conversion's crash test passes over catalogs and new packs | Accepted. It compares the windows' pieces instead, but not the rest of a catalog |
| The storm spares a later disk that has won; `order_refused` covers an unpaired log | Accepted: [three bad disks and no twin](bugs/JUDGE-8-a-later-disk-wins-and-is-lost.md) are beyond promise 1, and the excuse still needs an abandon or a restore |
| Three scripts on missed prices kill a holder that they froze | Sound. Each fails without the check for a foreign position, two without `Missed` or a saved `PastHole`, and one without a saved `Missed` |
| Each attempt to change a home counts as a move | Stricter: more moves leave fewer changes of term to be excused |
| `chaos` calls a publication from inputs over 2 s old stale, and not `price_inputs` | Sound: each is still a violation |
| The tests of other settings use `--max-ahead` in place of `--products` | They follow the product, in which that flag now only warns. A test requires the warning |
| `TestNoOrderOpensALog…` shares its script with a test of slow clocks | Sound: its own case is as before, and every log must stay dormant |
| The half beat's test is gone; `Retry-After` may be 1 to 5 s | They follow the product |

It also tried to break what is new, and found four faults:

- **A starved publisher kept its lease** [beside a passive standby](passive-standby.md). That showed when 295 scripts were run with `-passive`. It is now relieved within 20 s, where an active standby takes 5.
  Four other scripts failed so, none by a judge of answers. One is replaced above. Three miss what they set out to reach: a takeover, a handover within 1.4 s, and a page of returned prices.
  The first does so in 1 seed of 16 without `-passive` too, where its log is dormant. The other two were not fully traced: the successor must first load, and the page probably stayed within one node, where the script can't see it.
- **`grid.CellAt` differed from H3** at resolutions 13 to 15, near the centre of a face of the icosahedron, where H3's own rounding exceeds the margin. Random points had missed it; points bisected to the margin did not.
  Those resolutions are no longer cached. Up to 12, over a million such points agreed, at pentagons, faces' edges, the poles and the 180th meridian.
- **Status advised a rebuild that the log would refuse**, whenever a range was trying its useless checkpoint again. `TestALaterDiskCostsNoRange…` looked once, and so failed 1 seed of 40. It now looks a hundred times.
- [LOG-41](bugs/LOG-41-an-abandoned-node-returns-first.md) is open.

Nothing broke in 40 seeds of handovers beside kills, pauses, stalls and one-way cuts (409 changes of holder), or in 160 storms with a send every 4 s, which lets logs go idle.
`TestAMovingPriceOutlastsAPauseOfTheLog` fails 1 seed of 200, at 2,053 ms against 2,000, with 30 ms disks and clocks 125 ms off.
A step that sat out the pause was postponed to the next tick, and the price before it still bore the watermark of its draft. A climbing price is now found still right, up to its own date, while the present windows would give the same stride.
The worst of 400 seeds went from 2,063 ms to 1,885. The test is unchanged.
Its median is 1,637 ms; at 5727bcf5 that was 1,635, and the worst 1,976. `gateway/fastpath` was only read.

The changes that this reading made were read in turn. Those to the relays' script, the backup's price and the later disk are at least as strict as before.
The limit of 20 s for a passive standby is past promise 12, so that test is now marked as [STATE-39](bugs/STATE-39-a-passive-standby-relieves-late.md).
Chaos's naming of old inputs as `stale` was read too: every mismatch is still a violation. `other_settings` rightly tries `--max-ahead`, now that any `--products` starts.

## A survivor's last message

`TestALifeThatWasNeverAdmittedCostsNoRangeItsCheckpoints` killed an override's leader, and started the abandoned nodes in the same instant. Once elections changed their timing, one of them heard that leader's last message, and rightly joined its log.
The other then needs an abandon, which two of the four cases withhold. The nodes now start 10 ms later. Every check is as it was.

## Read again, from 8a88929d

This reading was separate from the changes, and asked of each whether it is as strict as what it replaced.

| test or judge | verdict |
|---|---|
| `TestAFloodLeavesRoomForARoundOfCheckpoints` | **Weaker.** It passes only since its model makes the leader's node late. The earlier workload still lags by 2.45 s, and is marked as [FLOOD-5](bugs/FLOOD-5-no-room-for-checkpoints.md) again |
| LOG-30's | **Its proof is too wide.** The test now asks for what it used to forbid. That is right after a reboot, but after crashes the marks tell the two runs apart. [That part](bugs/LOG-30-a-wrong-step-back-that-looks-like-a-correction.md) was opened again, and is now fixed |
| LOG-41's | Stricter: the old script must now lose nothing, and a new one keeps the gap and the runbook's step. The assumption is a price and not an impossibility, since the node could wait for an operator in both runs |
| The 10 ms in `TestALifeThatWasNeverAdmitted…` | Right where no operator attends: without it `refused` only waits for one. The two attended cases have their old timing back |
| `TestAMoveAndARepairCopyTheLogWithRestsWhileTheyGain` | Follows a changed design, within the same 5 s. Nothing requires a repair to go at full speed any more, so a log may be on two disks for up to four times as long. It sets the peer's timer by hand, so no test has a busy log outrun a learner |
| `TestACapBringsDownAPriceThatHasNoRuleToGoBy` | Right, and as exact. The drop has the inputs of the price that it lowers, so it names that one's policy. Its value, its cap and its 2 s are unchanged |
| KAFKA-3's | Stricter for batches with `digest_each`. The old case, which has none, still passes for a duplicate: that is the assumption on identities, and the default of the API |
| "two records share an identity and a time" | Stricter. It wants only the guilty record among the dead letters, and adds a restart and the other region |
| The simulated operator | Right. It abandons a running node in fewer cases, and accepts strayed copies only when status asks, with no count excused. The simulator's excuses and chaos's `node_fails_in_rescale` are all narrower |
| The replica's passive test; STATE-39's | Stricter: a more exact reason, a refusal under the lock, and 5 s for 20 |
| `idle_power_cuts` | Stricter. The floor is about one crossing old, where it was a second |
| `signal_price` | Right. It allows 250 ms for 1,000. Past that it has no bound in time, but the history must show the next publication, and the watermark must stay before the date |
| `restart_under_overload`, `shuffle`, `every_disk_slow` | Stricter |
| Admission's `machine` | Another model, with a backlog for a formula, under the same limits. It still bites: three tests fail without `watchReads`, and one if late time earns credit, which the removed test of the pacer covered. FLOOD-6's is stricter |
| The listener's | It allows a kernel backlog of 500 for 64, as the design now keeps 250 ms of connections |
| `TestAWideReadWastesNoNodesWorkOnAnothersRefusal` | Right with four reads for eight: a fifth may be held back by design, and the test then waited for ever. The count of parts is as exact |
| The planner's test of busy founders | Stricter on moves. Its limit had gone from 3 minutes to 10, though it takes 32 s, and is 3 again |
| The drain's two tests of spare cores | Follow the target, which rose from 80% to 90%. Their tolerances are unchanged |
| `bench_seed` in test/promises | Right. Just those four areas hold the checker's zones, and the seed with the wrong sum had one |
| The benchmark | No gate has changed. But `overload` now finds a lower capacity, and may lower that by up to 36%. Its excess and its baseline fall with it, so its figures don't compare with earlier ones. `rush` runs its own process with `GOGC=400` |

This reading also tried to break what is new:

- A running `Producer` changed its name when logs were added, so a replay under `Source()` counted twice. The name is now fixed. The two tests that wanted the change now want the replay to count once.
- Two connectors in step [never noticed each other](mirrors.md#what-is-left-and-why).
- A node panicked if a plan lost an added log while an order was open.
- `region abandon NODE --lost-entries` accepted strayed copies without stating that risk.

Nothing broke in 40 rosters of about a million keys against a map, with expiry and growing ids, or in 300 seeds with added logs and `digest_each` on three batches of four. Nor did it in 1.8 million cells read at once by the Go client and REST, with cancellations and a killed node, or in 35,000 under the race detector.
The parsers were fuzzed for under a minute. The prices' watermarks, price-only checkpoints and losing histories were only read.

## The reading after the registry of identities

| test | verdict |
|---|---|
| `TestNoWatermarkGoesBackAsLogsAreAdded` | **Weaker.** It passes without the floor of an added log, which twins that can't exchange still need. `TestAnAddedLogThatHasMergedNothingTakesNoWatermarkBack` now fails without it |
| test/kafka_copies_test.go | Stricter in refusing before any send. **Weaker in a cut**, where the right connector was given `--distinct-from`. `TestATopicThatWasAdmittedBeforeACutGoesOnAndRefusesItsMirror` has it go on with no flag again |
| The schemas' and mirrors' tests | As strict. Each wrong mirror lacks just the statement that would admit it |
| The archive's | Follows the design. It no longer takes a small policy at 128 MiB, and now forbids forgetting. It also lifts a cap past the last limit |
| trail_test.go; the simulator's cursor readers | Only additions; and readers that keep the whole cursor, as clients do, with a termless one beside them |
| `TestAPausedNodeKeepsTheNumbersOfLostNames` | Right. The wait comes after the check of the numbers, is bounded, and fails if status is silent |
| `saveDormantLife` | As strict. A larger checkpoint shows one that wrote something |
| LOG-30's, LOG-41's, and the second abandon's | The first two are stricter. The last resumes earlier, as a resume now needs every voter, and asserts the same |
| [JUDGE-11](bugs/JUDGE-11-a-spell-noted-late.md) | Right. The rule is unchanged. A spell begins up to one poll sooner, and never before the second clock is wrong |

## With scrubbing and listings

| test | change |
|---|---|
| `TestATakeoverIsObeyedByALogThatItsTwinHoldsBack` | It gave its order as a life began, and ignored a refusal for ranges that had yet to report. That failed 5 of 12 seeds before scrubbing and 4 after, now with its own among them. It repeats the order after that refusal alone |
| The listing in reserve_test.go | It waits for each answer, which no longer comes at once. It asserts the same |
| `TestALogThatIsDamagedEverywhereWaitsAndSaysSo` | Its bit was in a state record, which no longer costs any entry, so the logs rightly went on. It now damages the same entry in every replica, and asserts the same. `TestDamageBetweenEntriesEverywhereLosesNothing` has the other case |
| `storeShort` in test/kafka_edges_test.go | It stands in for an earlier release, which kept no digest of each event. That is no longer the default, so it says so |
| `TestRelaysOfTheCapsHoldUpNoSurgeAndHideNoCap` | It waited for the lease to return from the standby, and could go on before it had left. Its planted bug then failed it too early. It now waits until the lease has stayed for 2 s, and asserts the same |
| `TestARegionMendsAfterAOneWayCutThatOutlastsItsDisks` | The simulator's senders were given digests, and this test then ended with its log drained and trimmed, but refusing for want of room. With no cut at all, that traffic fills its disks. It has its earlier senders again, and nothing else is changed |

## For guards on orders

| test | change |
|---|---|
| `TestRegionsThatDieInTurnTakeOverInOrder`, and `witness_both_die` and `upgrade` in test/promises | They stop the witness and say so. The first also wants a refusal without that word |
| The simulator's and chaos's takeovers, and `TestATakeoverClearsOneThatTheWitnessAllowed` | They give that word, and so do just what they did |
| Plain calls of orders, and of a shorter history | They give a guard, or `if_version`. test/promises/signals.py takes a `conflict` for that |
| `TestADeclarationIsAnsweredOnlyOnceBothRegionsHaveIt` | A setting that changes nothing now waits for both regions to have its ID |
| `false_takeover` and `survivor_on_latest_disks` | With a witness, they stop it for each takeover |
| `TestASecondRestorePassesTheEpochsOfQuickRestarts` | The restores' band is back at one term a second (OP-301), so its 20 restarts hold prices up for longer than it waited. It first waits for as long as status says, and asserts the same. Not yet checked by a second reader |
| `TestATakeoverIsNotRepeatedOnceTheTwinHasItsZonesBack` | The repeat of what was done now gets its first answer. An order from the same state that was never begun must get the `conflict`, and neither may make a second owner. Not yet checked by a second reader |
| ORD-101's script | Its set-up resumes with a voter paused, which is now refused. `TestALateResumeDoesNotUndoTheWitness` holds the copy in a proxy instead. Not yet checked by a second reader |
| PRICE-112's control | It shortens a history without `if_version`, which is now refused. `TestALateCopyOfASettingShortensNoHistory` has both the script's case and the control's. Not yet checked by a second reader |
| ORD-104's script | `TestResumedRegionsNeverBothPriceAZone` wants no price after the resume, and still fails on two owners |
| `TestZoneMoveSurvivesCutsAndCrashes` | It cut the link before the move, which now wouldn't begin. It cuts as soon as the taker has recorded the move, and asserts the same. The simulator strikes a recorded move at the exact moment |

## Calls that name their cluster

No assertion changed in these. None has been checked by a second reader yet.

| test | change |
|---|---|
| `TestCompareNamesTheCellThatDiffers` | Its two clusters, which stand in for regions that differ, now have one name. `compare` rightly passes over another cluster's nodes |
| The revoked token in security_test.go | The file's other word is now a well-formed ID, since any other is an error |
| `TestTheSinkGoesByItsTopic` | It waits for the sink's bookmark before the stop, since only that tells what an emptied topic had held. The assertion is the same |

## The second readings of version 5

Three readings, each apart from the changes, asked whether a changed test is as strict as before. They read the tests, and didn't run them. The check of the disks gave no verdict on those of [scrubbing and listings](#with-scrubbing-and-listings).

| test | verdict | what was done |
|---|---|---|
| test/promises/signals.py | **Weaker.** Any 409 passed, and a failed read gave `if_version` 0 | A conflict must name a later version, and another change must have been possible between the read and the refusal. A refused change may not end in force. After a failed read it gives the last version that it read |
| `false_takeover`, with a witness | **Missed.** Its takeover would be refused | It stops the witness and says so, since 74df196d. It held in a run |
| `survivor_on_latest_disks`, with a witness | **Missed.** It said `--witness-stopped` of a running witness | The same |
| The hour that repeats | **Weaker** in the upgraded case, which got `time.prompt`. The unit test is as strict | That case has its old mapping again |
| `FuzzOnePassFindsWhatGJSONDoes` | **Weaker.** It passed any value where a query found nothing, an object or a list | There the value must be just what the keys lead to, and a reader that drops it now fails. It can't be gjson's again, which was USER-115: `@group` finds an object. So a condition on a query's list, as in `a.#.b`, now finds it missing. No document offered that syntax |
| `withoutLogs` in the gateway's tests | The assertions are as strict, but a node without the twin's plan is no longer covered | It never was: `SetView` keeps the twin's plan if it is given none. The helper has its old text again, and its tests pass |
| `TestAnEarlierReleaseIsUpgradedARegionAtATime` | Apart from these readings, its twin of version 3 was thought lost | It still ran, but only among the long tests, and without the words "or earlier". It is among the short ones again, with those words |
| `TestRegionsThatDieInTurnTakeOverInOrder`; serde_test.go's missing schema | Stricter | |
| `witness_both_die`, `upgrade`, plain calls with a guard, `TestADeclarationIsAnswered…` | As strict | |
| The simulator's and chaos's takeovers, `TestATakeoverClearsOne…` | As strict, but no random takeover tries the new refusal | Left. `TestWithAWitnessAMistakenTakeoverIsRefused` has it |
| `TestZoneMoveSurvivesCutsAndCrashes` | Weaker alone, as the cut races the handover. Fair beside the simulator's "a recorded move" | Left |
| `TestResumedRegionsNeverBothPriceAZone` | As strict, but it runs only on request | CI asks for those, by `make test-slow` |
| `TestALateCopyOfAnyCallDoesNoHarm`, which is new | It can't see ORD-306, and its abandon and rebuild meet no log that would obey | `TestADeclarationThatHasExpiredIsNotProposed` has the first. The second is left |
| Identities that start in a cut | As strict, by two readings. The new case doesn't try the 10 s of giving way | Left |
| The upgraded cluster in a cut | As strict, by two readings. It no longer covers a start without the flag | Left |
| A Kafka source's token | As strict for counting, by two readings. One noted that its refusal was dropped | 060369a9 changed it again, after both |
| The stray word in `revoked` | That tolerance is gone | [CONN-305](bugs/CONN-305-a-note-in-revoked.md) |
| The spelling of numbers | As strict in quotes. Without them it changed on purpose | |
| The hub's tests; the history's cursors | As strict | |
| `--any-source`, pings and polls | Mechanical | |
| Those of dae97814, fa5f6a9b, 13edecdf, 128156a3, 22159c00 and 2bec4487 | Only additions | |

## For definite refusals

`TestServersOutliveAHangupAndTheirLogsReader` keeps a connector waiting at a server that is no cluster. That server answered 404, which now ends a call at once, so it answers 503. The assertions are the same.

## The last reading of version 5's first fixes

| test | verdict |
|---|---|
| `TestTheSinkGoesByItsTopic` | For a time it waited for the bookmark before it stopped the sink, which was weaker. That wait went with the rest of CONN-118's fix |
| The dead node's address | It retried any error of its send. It now fails at a definite one again |
| The hangup's, the registering token's, the abandon's, the one-way cut's, `compare`'s, those of 7d00f122, and the plant of REC-62 | As strict, or stricter. No test has a connector meet a 404 now |

## The orders' scripts, and lost declarations

Read in a review by a model that wrote none of them, at 1c98c221. They were read, and not run against builds without their fixes.

| test | as strict? |
|---|---|
| `TestResumedRegionsNeverBothPriceAZone` (ORD-104) | Yes, and more: it fails on any price from the east for three leases, where the script read once, and it checks the whole record. It lacks the script's 80 ms round trip and its control. |
| `TestALateResumeDoesNotUndoTheWitness` (ORD-101) | Yes for the script's case: the same order meets the same state, and any price from the east fails it. No node is paused; `TestAResumeInAPausedNodeDoesNotUndoTheWitness` covers an order held inside one. The copy's answer is only logged. Its guard is always stale by then, so it misses ORD-602. |
| `TestALateCopyOfASettingShortensNoHistory` (PRICE-112) | Nearly. It has both cases, and also wants 200 for each copy. But it checks only the setting, at once and in the east. The script also counted the west's publications 15 s later. Add that count. |
| `TestASecondRestorePassesTheEpochsOfQuickRestarts` | Yes for the order of epochs. No for time: it now waits as long as the product says, with no bound, so a hold-up of any length passes. Bound `EpochWaitMs`. |
| `TestATakeoverIsNotRepeatedOnceTheTwinHasItsZonesBack` | Yes. The `conflict` is still wanted, of an order that was never begun, and one owner after both. The repeat's success is the rule for orders. |

The first two run only on request, as their scripts did, so CI doesn't run them.

The count has since been added. Another review found `TestEventsThatOutliveTheirDeclarationKeepItsNumber` stricter, as it wants the true name in place of `lost_1`, and the gateway's expected JSON the same but for the field `growing`.

## A second reading of two tests of prices

By a reader who wrote neither.

| test | verdict |
|---|---|
| `TestAReaderGetsThePricesThatReturnBehindItsCursor` | Stricter on what a reader gets: all 21 publications, once each, by three routes and in three sizes of page, where any one record used to do. It drops the old case, in which a later step has the lost one's range term, and the fix doesn't cover that. `termFloor` and `passOverTerms` move the range terms on after an override and after an outage. That they can never meet a lost term was not proved |
| `TestAFullArchiveRefusesOnlyLargePoliciesAndForgetsNothingNamed` | Stricter than at 263c8dce, where it required the eviction that was REC-11. But it looked only for forgotten policies, and that bug forgot a cap. It now looks for both, and passes. No test bounds the archive's memory, as nothing does |

## The connectors' later tests

Read in a review by a model that wrote none of these changes. The tests were read, not run.

- **USER-117's script, now `TestATokenThatAdmitsAFilesIdentityCanSendIt`: stricter.** The script also passed on a refusal that named `--source`. The test wants success under both tokens, and a count of 1.
- **`TestAFileThatGainsAnEventInACutCountsOnce`, `TestASinkWithNoBookmarkRepeatsNothingOnAnExpiredTopic`: stricter.** They keep their triggers and checks, and are no longer expected to fail.
- **`TestTheSinkGoesByItsTopic`: as strict.** It no longer waits for the bookmark before the stop, which can only make it harder. It never stops a sink that is catching up (CONN-607).
- **`TestWhatVersion4BeganIsFinishedUnderItsReading`: weaker in one check.** "A file by its fields" gained a `--source`. The old case is now "a file that has grown, and has no source", which still counts the records, but no longer adds up the fares. Such a file is a new one, so the sum should be 5, where it was 9. That check has since been put back.
- **`TestAnUnsignedAnswerCountsOnlyIfTheRoutesThereAreOurs`, `TestTheSinkEndsASurgeWhoseEndHasExpired`** and the other tests of connectors and clients only gain cases, or follow a changed signature.
- The quick writer's `fill` leaves out the new field `zones`, which protojson writes. `TestAnswersAreExactlyAsDocumented` gains `growing`. Both are as strict.

The tests of orders and epochs that the same commits changed are not judged here.

## Two tests that depended on luck

`TestAnAddedLogTakesNothingUntilItIsCounted` (CI-401), checked by a reader who didn't write it, is stricter. It keeps its seeds, times and checks, and also wants every node to refuse an event. It catches its plant in 30 of 30 seeds, where it did in 12 of 20, and still catches "the ranges aren't told of an added log".

`TestASilentNodeHoldsFewCallsAndHearsThatTheyAreGivenUp` (CI-402) keeps its 768 callers and every check. The first 252 now start one at a time, within a wait of their own. Only its author has checked it so far.

## A silent node's connections

A second reading found CI-402's rewrite as strict: it has the same 768 callers, limits and assertions, and only starts the first 252 in turn.

## The changes from 503877a2 to e95786a0

Read by a model that wrote none of them. Those in the first table were run again as tightened, and pass. The others were only read.

| test or judge | what was looser | now |
|---|---|---|
| `duplicate_in_gap` (JUDGE-19) | The old judge was wrong, as a duplicate isn't shipped. But the excuse covered a batch's accepted events too, and copies that went to the twin after the ack | The ack accepted nothing, and the twin was sent the event before it |
| The limit on a recovery (JUDGE-16) | The old judge was wrong while a majority was kept down. But its time also stood still for a log that failed to elect beside one dead node | Only while no majority of some log runs |
| `TestStormsThatOnceFailed` | Scripts replaced its three seeds | The seeds run too |
| `TestARegionIsNotHealthyOnceItsLeasesHaveRunOut` | The old test could never pass. The new one didn't ask status, and passed if no copy served | Status must name the missing lease |
| `TestNoWindowEndsInTheFutureAfterAllClocksLeap` | It changed its senders, and read one replica | The old script runs too |
| `TestAReaderGetsThePricesThatReturnBehindManyHolders` | It changed its holders and terms | Both cases run |
| `TestABufferOfEventsForARefusedCellHoldsUpNoOthers` | Its 2 s had become 30 | 2 s |
| `TestAnOldDiskFromAnOverrideKeepsWhatARebuiltTwinHadConfirmed` | It rightly allows `*.astray` files, which no longer mean that a log was given up. But it asked only the replica's memory, and counted nothing | The replica restarts first, and both regions recount |

| test or judge | verdict |
|---|---|
| `noteCopied` (LOG-706) | Right. A leader applies entries that its own disk lacks, and what every disk has is still owed |
| `loneLater` (JUDGE-18) | As strict. The excuse and its 45 s are the same |
| `insist` (ORD-701) | Right. It takes both the refusal and a log that is 100 s past the true time |
| `TestEventsStrandedByANodeThatLostItsDiskAreDeclaredAndCanBeFetched` | Stricter. It wants the same gap, and each event once with no operator |
| The second restore's wait, and a move's last replica | Stricter |
| `TestARebuildBesideASecondHistoryLeavesTheRegionServing` | Stricter in its result. It no longer wants status to name two histories, which now settle unaided |
| The rebooted log, the watermark of another life, `startsOver`, and the rebuild that left a log open | The same assertions, after a set-up that the fix made necessary |
| The files that gain an event or are mended in a cut | The same counts |
| `TestFromDoesNotApplyAgainAfterAWeeksStop` | Right for expiry. It no longer covers a trace that someone deletes, after which `--from` still applies again |
| A confined token's file, files in an upgrade, and version 4's mirrors and topics | The same counts, but they accept or avoid a refusal where they wanted success. That is the fixes' cost |
| `policy` in test/outside (JUDGE-1501) | Right. A restated price keeps its policy, and is still held to the `max`. No test pins that |

## `clocks_dates`, by publication and region

JUDGE-1902 let any proposal arm this excuse for every cell of both regions. A proposal now excuses only its own publications, and only if a log of the proposer's region is ahead then.
All else is as at 263c8dce, where a lead that a read has met arms the excuse for every cell.

`TestTheJudgeSeesALogRunAheadThoughNobodyReadsThePriceThatItDates` keeps its bounds, and also wants another cell's publication to get no excuse.

## Four late changes

A reader who wrote none of them judged these by reading alone.

| change | verdict |
|---|---|
| JUDGE-1902's `clocks_dates` | The old rule was wrong, and **the new is looser**: any proposal arms it, for both regions and every cell. It should go by publication and region |
| `neverStartedOver` | As strict. The same commit leaves a test of leaps only its idle case |
| `TestOpenBugsAreListed` takes a script as a mark | **Looser**: CI runs no such script |
| The planted relay's own script | As strict. [Why the old one missed](runs/third-checks-of-version-5.md#ci-at-b66ecc81) |

## The last two

A reader who wrote neither judged these by their diffs.

| change | verdict |
|---|---|
| `clocks_dates`, by publication and region | Stricter than JUDGE-1902 left it. It is still looser than at 263c8dce, by the publications that a log proposed while it was ahead |
| CI-2501's cores | No assertion, wait, workload or check is gone. The conditions are easier, so it avoids STATE-47 and doesn't fix it |
