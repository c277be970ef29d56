# LOG-104: A crash just after an election leaves a log waiting for a dead node

**Fixed.** Found at 263c8dce, by a test of the log on real processes.

**How it shows.** With one node of three dead, a crash within a quarter of a second of an election stopped the log.

**Cause.** There were four.

1. A tie had to be proved in the roster from before the election, though the pledges had ended that roster.
2. A pledge dropped all of a replica's earlier IDs, so an election that was cut short left nobody to speak for any roster.
3. A restart dropped an ID that only the winner's log named.
4. A crash inside the flush of a new term failed the mark.

**Fix.** quorum/oath.go says when a replica that has pledged still speaks for its earlier IDs. A tie ignores the rosters before an elected one. The mark names the term that is being saved.
Keeping the IDs through every pledge loses entries (`PLEDGED_MARK` in models/restart.pml), and so does counting pledges of different elections together (`ANY_OATH`).
With the new rules the model holds over 17 million states with a mark left behind, and 2 million with five voters.

**What no rule can do.** If a candidate dies for good when only one of the other two has pledged, they wait for it. They are as they would be if the third had pledged and committed too, and then returned to an old mark and disk.

**Cost.** 76 more bytes of the mark are used, and a canvass and a pledge have new fields.

**Tests.** `TestTwoOfThreeOutliveACrashAtAnyMomentOfTheirElection` and `TestTwoOfThreeGoOnIfTheThirdDiesAfterAllHavePledged`. `TestAReplicaThatHasPledgedRevivesNoRosterWithOneThatHasNot` guards the other side. The first script passed five times of five.

**Considered, and neither built nor modelled.** The winner could commit its first roster only once every elector has it. A pledger that lacks the roster would then prove that nothing was committed.
But a roster that is only proposed could no longer end the one before it. After a reboot, two of three would then wait for a third that dies between its pledge and that entry, which they now outlive. That moves the window, and doesn't close it.

**What is left has a marked test.** `TestTwoOfThreeGoOnIfTheirCandidateDiesWhenOneHasPledged`.
