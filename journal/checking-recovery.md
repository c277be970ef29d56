# Checking recovery: one model of all the rules, and a judge with fewer excuses

[Marks](marks.md), [admission](lives.md) and [terms](terms.md) had each been modelled alone, with one log and no witness, and were amended afterwards.
The simulator excused the very faults that they close: acknowledgements behind a watermark, and any epoch after an override.

## The model

[models/recovery](../models/README.md) is a search in Go. Spin was not tried: the state is mostly sets and tables, and each of 43 variants would be a compile of its own.

- **One budget for all faults failed.** With three faults of any kind and a witness it had 3.3 million states, and still missed two takeovers in turn, which take four. Stops and moves now have separate budgets, and nine searches spend them differently.
- **Replicas are not in the state.** The 729 fates of three voters are tried once, and leave a few outcomes.
- **A step that voided a request whenever the twin's position moved** made the search endless, as each new request raises the floor. It is left out, which only allows more.

| found | how | outcome |
|---|---|---|
| A new life, and an override, must be stored facts. In a leader's memory, a crash forgets them. | reasoning, then `ANY_LIFE_MARK` and `OVERRIDE_FORGOTTEN` | both are in the log |
| If every admission raises the zones, any older copy that is resumed gives a lower epoch. | reasoning | only an admission that may have lost zone terms raises them |
| That rule missed a lost *admission*: the twin had recorded its floor and never learned its zones. | search, 12 steps | the zones also rise if the twin has not been level since it recorded a life |
| It also missed a lost takeover, if the witness let the twin publish on the word of resumed old disks. | search, 13 steps, 9.8 million states | they also rise if the log was resumed. The search that found it is too large to finish, so it has not confirmed the repair |
| Raising the zones may change nothing, if the floor is stale. A version then came twice. | search, 13 steps | range terms are passed over at every opening |
| A takeover that goes by the clock, or by another log's `--after`, is beyond the next stride. If its disks are then lost, only a right clock clears it. | search, `SLOW_CLOCK` | an assumption. A takeover on a backup needs an unbounded step, and counting past a lost one needs a bounded step |
| A takeover beside a region with one log refused and another open is a mistaken one for the second. | reasoning, then `ONE_LOG_OUT` | status advises it only once the rebuild has begun |

A wrong guess: that the model would fail if twin logs both went back to old disks. With two copies, two stops and one move it holds. Larger searches did not finish, so that case is not claimed.

## The judge

| excuse | now |
|---|---|
| `givenOut`: acknowledgements behind a watermark, after an override with a slow clock (LOG-3) | gone |
| any order of epochs after an override that lost data (PRICE-12) | gone |
| any order of epochs after takeovers by both regions under wrong clocks (ROW-6) | gone; the operator carries the printed term |
| what a lone survivor had acknowledged | gone |
| events that an override, a lost region or a restore (`BackUp`) gave up | only if the read declares a gap that has them. Two losses need none, as no disk knows of them: every disk put back, and commit times that a lost region had stamped in the future |
| `Restored`: any order of epochs after a restore | only for a zone whose term was ahead of the clock |
| `LoseFutureWatermarks` (ROW-5) | only if later reads name another life |
| `mayBeLost`: prices that never crossed, on disks that were given up | stays, as promise 6 says |

Two seeds in five also draw from `faults_lives.go`: crashes, stops and freezes on either side of 30 s, restarts of both regions, abandoned majorities that return on their marks, and resumes in a cut.
One of those resumes old disks, and only its epochs may go back.

## The scripts

`Kill` now leaves marks, so scripts that meant a restart or a power cut use `Reboot`.

| old script | bug | now |
|---|---|---|
| `TestAnOverrideInACutCommitsPastEveryWatermark`, marked open | LOG-3 | the survivor refuses events, first for 30 s and then for want of a voter |
| `TestEventsAcknowledgedAfterAnOverrideInACutAreKept`, which passed with none acknowledged | LOG-3 | wants events and a resume refused in the cut, and then recounts what is taken under slow clocks |
| `TestALaterDiskCostsNoRangeThoughAnotherNodeIsAbandoned`, marked open | STATE-18 | wants a refusal, the advice to restore again, and all of the backup after that. It found that status advised a rebuild which is refused |
| `TestALaterDiskThatHadStartedOverDoesNotEmptyARestoredLog`, marked open | STATE-18 | `…CostsOnlyAnotherRestore`. **The later disk still wins**, but neither region acknowledges anything |
| `TestAWatermarkCoversWhatIsTakenAfterARebuildThoughBothRegionsRanAhead`, marked open | ROW-5 | `TestAWatermarkThatARebuildGoesBehindIsOfAnotherLife` |
| none | LOG-35 | `TestAbandonedNodesThatReturnApartAcknowledgeNothing` |
| none | PRICE-12 | `TestOverridesInOneCutKeepEpochsInOrder` |
| `TestWhatDisksFromBeforeARebuildAcknowledgedIsKept`, `TestARegionThatRanALittleAheadLosesNothingByWaiting` | | wants the refusal, resumes, and then checks as before |
| `TestAWithdrawalThatAnOverrideLostIsMadeAgain` | | wants the refusal, waits for the admission, and then checks as before |
| PricesMadeAfterAnOverrideWithASlowClockChangeNoWholeHistory | JUDGE-2 | ASurvivorWithASlowClockChangesNoWholeHistory: no price, resume refused, with and without a witness (3 seeds each; was 10) |
| PricesResumedAfterAnOverrideWithASlowClockStayInTheHistory, PricesThatAnotherHistoryHasNotShippedOutlastARestart | JUDGE-2 | the refusal above; WhatOldDisksPublishedOnAnOperatorsWordStaysInTheHistory |
| CopiesOfPricesThatAreHandedBackCountOnce | JUDGE-2 | none: there are no copies. expectScanned in the hand-back tests wants each record once |
| PricesOutlast{Many,AnyNumberOf}RestartsInOneDoubt | JUDGE-2 | PricesOutlastAnyNumberOfRestartsInOneCut (40 restarts, past the 32 lives kept; was 130, past 128 eras) |
| LateShipments… (5) | JUDGE-2 | LateShipmentsOfADeadLifeHideNoPrices, four moments of delivery |
| TheTwinsWatermarkWaitsForWhatItPassedOver | LOG-3 | TheTwinsWatermarkPassesNothingThatASlowSurvivorAcknowledges |
| ACursorGetsThePricesOfDisksThatReturn (marked) | LOG-18 | ACursorMissesThePricesOfDisksThatReturnOnlyInADeclaredGap |
| ARegionThatHasLostEventsPricesWhileItsTwinIsSilent | | ARegionThatHasLostEventsStaysRefusedWhileItsTwinIsSilent (the opposite, by design) |
| ARegionThatHasLostEventsLeavesPricingToItsTwin | | same, by takeover in place of zone move |
| the 8 hand-back tests | ROW-10 | one log can't be refused in both regions, so the west is refused and the script orders the east's rebuild. New: ARebuildBetweenTwoRefusedRegionsKeepsThePricesOfBoth (two logs, led by status; it passes even without the recall of the twin's prices, which the others catch) |
| 6 tests of strayed and missed ranges | | also wait for the twin's verdict; 2 more go on by a majority override and resume (resumeBehind) |
| TwoLogsOfOneRegionBecomeOne | LOG-31 | both sides refuse in the cut; one leader 5 s after the heal |

Ten new bugs are planted, and all are caught. Dormancy hides two planted bugs of elections from random seeds: the twin refuses the log before a read can show the loss.
Neither was caught in 100 s of seeds. `TestTheTwinIsNoSubstituteForTheOnlyDiskThatHasEverything` catches both.
An ack before its fsync took 316 s of seeds for the same reason, and `TestAPowerCutInACutLosesNothing` catches that.

## What the seeds found

| seed | at | cause | outcome |
|---|---|---|---|
| 2226 | c6bc3c9d | While a rebuild's entry was being committed, the survivor told the witness the old twin's life under the new pair. The witness then refused the new twin for good, and supported neither region. | It asks nothing until that entry is committed: `TestTheWitnessSupportsARegionThatWasRebuiltAfterARestart` |
| 2286 | c6bc3c9d | An abandoned replica returned with a damaged log, so it could not show that it held nothing of its own. Status named two histories, and the operator followed that only after a restore or a lone override. | The operator follows it there too |
| 3258 | 3fb77724 | **Events were lost outside any gap.** A region was lost while its twin was suspended. The gap ended at the twin's log time, which had not yet followed its clocks. | A log whose time is held back tells its twin the machine's: `TestAGapCoversWhatWasLostWhileTheTwinWasSuspended` |
| 3031 | 3fb77724 | Two overrides had left two dormant leaders, one of which refused a takeover for good. The operator kept repeating it, with the twin down. | The operator stops at a final refusal, as the command does |
| 324, 454, 675, 732, 744 | before c6bc3c9d | A price was given after its successor's date, or the history passed over a pending one. | Fixed in the publisher and the history |
