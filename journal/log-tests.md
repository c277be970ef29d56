# The log's tests, after dormancy

**The problem.** Many tests in internal/log/shard sent events to a log just after an override or a restart. Such a log now refuses them. Each test guarded a fixed bug, so none could simply go.

**The rule.** A replacement asks for the refusal, with its reason in status (`wantDormant`). Where an operator can still reach the old case, by `region resume` on the wrong disks, it then does that.
It ends by counting every acknowledged event once in the twin, mostly through the rebuild that status asks for and a resend (`wantKeptThroughRebuild`).
A rebuilt log has no entries from before its rebuild, so "both regions count it" became "the twin counts it, and the rebuilt region takes a resend for a duplicate". The simulator compares the ranges.

Scripts that had one survivor acknowledge now have two, since one can't. Two tests have an age limit of 40 s in place of 20 s, as an override or a refill now takes 30 s; their waits still pass the limit.

| old test | bug | replacement, if renamed, and what is new |
|---|---|---|
| `EventsTakenAfterAnOverrideInACutReachTheTwin` | LOG-3 | Refusal, resume, salvage and rebuild. It checks that the ack is behind the twin's position. |
| `EventsThatAreInTimeOnlyByASlowClockReachTheTwin` (known bug) | LOG-3 | `ASurvivorWithASlowClockAcknowledgesNothingBehindTheTwinsTime`, `EventsThatAreInTimeOnlyByAResumedLogsSlowClockAreDeclared` |
| `NoWatermarkOfTheTwinMovesOverWhatIsYetToBeShippedAgain` | LOG-3 | `NoWatermarkOfTheTwinMovesOverWhatItHasPassedOver`. **Weaker in one way:** the watermark stands still, where it used to go back. |
| `TheTwinHoldsItsWatermarkBeforeItsAnswerIsHeard` | JUDGE-2 | The same |
| `AReuseThatIsLoggedAgainCountsInTheTwin` | LOG-17 | `AReuseByAResumedLogCountsInTheTwin`, which also counts both versions |
| `ALossIsFoundThoughAnotherEntryHasTheSameCommitTime` | LOG-16 | Adds the refusal |
| `AResendReachesTheTwinAfterAnOlderHistoryReturns` | PROM-1 | Refusal, salvage, rebuild, resend |
| `WhatAnOlderHistoryHoldsReachesTheTwinWithoutAResend`, `…AtAnyAge`, `AResendToTheTwinCountsOnceWhereAnOlderHistoryHoldsItToo`, `AResendReachesTheTwinAfterAnOverrideHasUndoneAnother` | LOG-4 | Likewise |
| `IdentitiesAreSparedOnlyUntilAnOverriddenLogIsOnThreeDisks` | LOG-4 | Also checks that they are spared until then |
| `LateShipmentsOfADeadHistoryDoNotMoveTheTwin`, `…HideNothing`, and the four tests of tickets | JUDGE-2 | The first: the dead life's shipments arrive once the new life is recorded, heard or silent. Tickets are gone. |
| `ALeaderThatCannotCommitSettlesNoDoubt`, `ADeposedLeaderOfARefillSettlesNoDoubt` | JUDGE-2 | `ALeaderThatCannotCommitAdmitsNoLife` |
| `GreetingsHaveTheErasOnlyWhileTheyAreNeeded`, `NoEraWithStepsIsForgotten`, `AnEntryThatShipsAnEventTwiceCountsItOnce` | JUDGE-2 | None: the lists of eras, and shipping again, are gone |
| `ARegionThatRestartsLogsNothingAgain` | | `ARegionThatRestartsIsAdmittedAndLogsNothingAgain` |
| `NoWatermarkPassesWhatAForgottenOverrideAcknowledged` | LOG-13 | Checked both dormant and resumed |
| `ARegionThatRestartsVouchesForItsEventsOnceItHearsTheTwin` | LOG-13 | Refusal, resume, and a count in both |
| `ARegionThatRestartsInACutVouchesForItsOwnEvents`, `…LetsItsHistoryBeScanned` (known bugs) | LOG-22, LOG-27 | `ARegionThatCrashesInACutVouchesForItsEventsAndItsHistory` |
| `AStrandedLogShipsAfterASecondElection` | LOG-33 | `AStrandedLogHandsItsEventsOverAfterASecondElection` |
| `AChangedEventCountsThoughTheTwinHasTrimmedItsFirstVersion` (known bug) | ROW-8 | `ALogThatHasLostABatchAcknowledgesNoOtherVersionOfIt` |
| `AReuseCountsNoUnchangedEventAgainThoughTheTwinHasTrimmedIt` | ROW-8 | Refusal and resume. The changed event must count, or lie in a gap. |
| `AChangedResendIsNotShippedInPlaceOfWhatTheTwinPassedOver`, `AChangedResendOfWhatTheTwinForgotCountsOnlyTheChange`, `AChangedResendOfWhatADrainHasTrimmedIsNotShipped` | ROW-8 | Refusal and resume |
| `BothVersionsCountInBothRegionsAfterAnOlderHistoryReturns` | ROW-8 | `BothVersionsCountAfterAnOlderHistoryReturns` |
| `ACopyIsKeptForAClashWithWhatTheTwinHasYetToShipAgain` | ROW-8 | `ACopyIsKeptForAClashWithWhatARefusedTwinHasYetToHandOver` |
| `AResendIsAcknowledgedWhateverItsClientHoldsAfterAnOverride`, `EveryResendIsAcknowledgedAfterARestartInACut` | ROW-9, LOG-26 | Refusal and resume |
| `WhatDisksHeldThroughALongAbsenceReachesTheTwin` (known bug) | LOG-18 | `WhatDisksHeldThroughALongAbsenceIsDeclaredAndKept`. The events are still not counted. |
| `AReceiptFromBeforeTheHoleDoesNotConfirmAnOverride` | OVER-1 | The stale receipt comes when the log is ready to open |
| `ALossIsFoundThoughTheDisksWereCalledTheLatest`, `TheWordThatDisksAreTheLatestIsNotRestoredWithThem` | LOG-27 | Refusal and salvage. The order is repeated for a second, as a real one is. |
| `ARegionOnDisksFromBeforeItsTwinsRebuildIsTheOneToBeRebuilt` | LOG-20 | Refusal and resume |
| `WhatDisksFromBeforeARebuildAcknowledgedReachesTheTwinOnce`, `DisksFromBeforeARebuildAreNotGivenUpUntilTheTwinHasTheirEvents` | PROM-6 | Refusal and resume |
| `ARegionSurvivesItsTwinForgettingWhatItHadMerged` | | Refusal and resume. The twin's status has `twin_refused`, not `twin_lost`. |
| `ARegionKeepsToTheRoomForIdentitiesOfItsSmallerTwin`, `OnlyTheClientThatFillsTheDiskInACutIsRefused`, `AReservationThatIsTooOldToShipIsNoEventLeftOut` | ROW-21 | Only the set-up: a resume, a wait for admission, a backup without a restart |

## Faults that this found

Each was mended in the system, and its test left as it was.

| test | fault |
|---|---|
| `ARebuiltRegionReportsTheClashesOfItsTwin` | An order to rebuild the twin was reported done, and adopted nobody, if the last greeting was from before the new log had heard the survivor. A check on taking the order was not enough: greetings overtake each other. |
| `AClientIsChargedForItsEventsInTheCheckpoints` | Between two checkpoints a client passed its share of 60%, and reached 69.5%. At 49e901c7 that happened in 3 seeds of 30, and the test's seed was not among them. |
| `AReuseCountsNoUnchangedEventAgainThoughTheTwinHasTrimmedIt` | Salvage dropped a changed event, and declared no gap. |
| `ANY_FORK` in `models/lineage.pml` | An override gave up entries from before its fork to a log that had since lost them. `TestAnOverrideKeepsWhatTheLogThatOutlivedItHasLost` shows it in the code. |
