# LOG-5: Seconds of wrong clocks at a start gave wrong prices for hours

**Fixed while events dispute the leap,** and otherwise among [the assumptions](../../docs/guarantees.md#clocks). Logs that follow clocks which are ahead give partial multipliers while the clocks are wrong, and refuse once they are right. If the senders share the error, only dates are wrong.

**How it showed.** A region started with its clocks eight hours ahead, for ten seconds. With every clock right again it priced 300 riders at 1.0, not partial, refused every event and read, and was called healthy.
Emptying its disks and rebuilding it didn't help. Simulator seed 47822 was a form of it.

**Cause.** Only a running node filtered jumps, so the logs took the wrong time, and commit time can't go back. The ranges' present followed it, where the windows are empty.
The twin merged any commit time, and a rebuilt log commits past what the twin has, so the wrong time outlived every disk. Status looked only for times that are behind.

**Fix.** `log/shard/time.go` has the rules.

- Every log replica asks the twin's for the time. A log doesn't follow its clocks more than 2 s past the twin's, and one that has just started waits up to 3 s for the answer.
  A twin whose clock is behind its own log says nothing, and a log that has kept an agreed time goes on by that. See [LOG-11](LOG-11-a-silent-twin-holds-a-log-back.md) for what was wrong with that at first.
- A log that is more than 3 s ahead refuses events and mutes its leases, and its ranges serve nothing. A holder whose clock is far past the log's time publishes nothing, since a cell's dates never go back.
- A log merges no entry from its own future. So the twin stays sound, and is partial as in a cut. Empty disks and a rebuild cure the region, and status says whether that would lose events.
- A node that started with a wrong time follows at once when both regions agree on another. A region with more nodes no longer carries the other's forward.

To merge the future and wind the twin's position back at the rebuild was rejected: the feed, the boards and the history's cursors all rely on that position only rising.

**A long leap is held** (`log/shard/leap.go`), so that in both regions too nothing has to go back. To the clocks a wrong start looks just like a long outage, but not to the senders.
A log follows a leap of more than 5 minutes plus `--max-ahead` once something shows that the time has come: an event, a twin's or a sibling's commit time, or a kernel that calls its clock synchronised. A cluster on loopback trusts its one clock.
Until then it goes on from the last time that was shown: reads are partial, no multipliers are published, and status and `/readyz` say why. That holds in a cut too. Putting the clocks right ends it, and loses nothing.

The first version of this had three faults, found in a second reading:

- It waited for ever. After a true outage no event may come: the cluster is idle, or its load balancer heeds `/readyz`, or its senders are stuck on events from before the outage. No node can tell that from wrong clocks, and P49 and P51 owe it service. So the hold ends after 2.5 minutes.
- A takeover took its term from the held time, and could come out below an earlier one with every clock right. It now waits, and so does a rebuild.
- Events from between the held time and the clock's were refused for good, and so were any before the node had heard a log. See [EDGE-13](EDGE-13-final-refusal-by-a-doubted-clock.md).

**A correction is followed at once** (`platform/clock/evidence.go`). Nodes that had each other's word for the wrong time used to keep it for 10 minutes after their machines were right, and gave 1.0 for a busy cell, not partial, as healthy and ready.
To follow every step back would break P23, as the logs would then be ahead. So the logs and the gateway give evidence: a step back is followed if the latest events have the new time, or if none has the old one and it undoes a leap. The rules for logs that are ahead then apply.

The evidence can mislead, as any outage counts as a leap for as long as the node runs. At first that cost too much:

- Clocks that went back 5 minutes for 4 s, in an idle region that was cut off, stopped it for those 5 minutes, since a step forward waits. Now a node returns at once to the time that it has left.
- Meanwhile an event of the right time was refused for good as `too_new`. Now the time that was left is a rival.
- Every 5 s the next event stood for all senders, so a late one had the step followed though live ones kept the old time. Now the youngest of two periods counts.

**A cursor from the future is refused.** After a restore it passed over all that was published until its time. The refusal is final only if both regions' logs are fresh, and nothing says that this region's clocks are behind.
A region that had returned with its clocks 25 s behind seemed fresh to itself, and at first refused its twin's sound cursors for good.

**So is one whose time has come** (`pricing/history/trail.go`). It used to look like any other. Every rebuild, and so every restore, gives the zones terms beyond all that are left.
A cursor now lists the terms that it has passed, and a history that has another behind it refuses it with 400. The Kafka sink stops there, and an empty topic gets everything. It can't go on in its old topic, which may have epochs of the wrong time.
The logs' incarnations would not do: a restore keeps one, and a rebuild with right clocks changes one though no cursor skips anything. Such cursors still go on.
It adds up to 17 numbers to a cursor, which an earlier release passes over, and nothing on disk. A range's first scan after a load reads each segment's index, and the steps that have not been rewritten.
At first this refused two kinds of sound cursor. One was an earlier release's, once it had been to a replica that was behind it by a term, as across a cut with a takeover. The other was eight terms ahead of a replica that had kept less.
`TestAnOlderProgramsCursorGoesOnThroughAReplicaThatIsBehind` and the test after it show both.

**A leap that has been followed stays in doubt** (`log/shard/unseen.go`), if it is of over 2 s and no replica of either region saw that time pass by its uptime. Entries and grants carry it, so it outlasts leaders and restarts.
Holders keep their multipliers' watermarks before it. It ends once most of the last second or two's events at any one log are nearer to the new time than to the old. A cluster on loopback is exempt. A time service's word is not enough, as it may be what is wrong.

- For the first 2.5 minutes no price moves. `partial` alone would not do: `chaos` with seed 1879515878 had prices dated 20 s ahead, and a cell's dates never go back.
- The holders stand still, and the log refuses nothing. Reads need a claim after a rise of the zones' terms, so an idle cluster would otherwise give no price at all.
- The doubt also ended after 60 times the leap, for the sake of senders that are always late. That was a wrong answer: see [below](#the-doubt-outlasts-its-disputes).
- At first only the leader's own uptime counted. A log that caught up after trailing one slow clock then stood still in a cut, though its other voter had kept the time all along.
- At first the events were judged only at the end of each second. A change of leader within it lost the one request of a quiet cluster. They are now judged at every entry.
- While every machine has stepped back and the nodes have yet to follow, the gateway holds multipliers' watermarks at the machines' time (`clock.Steady.SteppedBack`).

**Watermarks leave such a leap out** (`log/shard/bound.go`). Only multipliers used to heed the doubt, so a window that ended in the future was called whole. An entry's `Unvouched` is now at least the leap, which needs no new field.
It costs this: after a true outage of both regions, windows are `partial` and scans trail by the outage until timely events come. `TestNoWindowEndsInTheFutureAfterAllClocksLeap` failed before.
The first draft held an idle cluster so for 60 times its outage, and `region rebuild`, which waits for whole answers, would not have finished a restore. Now a restore's order confirms its own leap,
and windows believe the clocks once no event has disputed them for 2.5 minutes. A later dispute holds the watermark where it is. `TestAnIdleClusterHasWholeWindowsAgainAfterAnOutage` has both.
`TestAWatermarkThatARebuildGoesBehindIsOfAnotherLife` used this bug to get a watermark ahead. Its senders now share the error until the doubt ends, and it checks the same.

**One log's events dispute the leap for all.** Each log went by its own events and its twin's, so one that had none for 2.5 minutes called wrong windows whole beside a busy one. A reading of that change found it.
Leaders now tell each other the time of the last dispute, in the optional `Knock.disputed_ms`. They were asked anyway, so it costs no message. `TestNoWindowEndsInTheFutureAfterAllClocksLeap` now sends to one log of two, and fails without this.

**What is left.**

- A leap is followed if it is of up to 6 minutes, stands for 2.5, or is confirmed by a sender or a time service with the same error, and no twin objects. A twin doesn't if it is cut off, is as wrong, or has clocks that are behind its own log. Windows then end at the wrong time until the clocks are right, as their `window_end_ms` says. No node can tell that from an outage, and to wait for ever was tried: see above. While the leap is in doubt they are `partial`. `TestWithoutEventsALeapOfEveryClockIsBelievedOnlyAfterTheHold` shows the rest.
- If both regions have followed, neither can be rebuilt from the other. That needs a commit time that can go back, in the logs, the checkpoints, the windows' floors and the history.
- The evidence of a leap is not stored. A node that was restarted after its logs had leapt, or holds no log, has only the senders' word. If it hears none, it still takes 10 minutes to follow a correction.
- One sender that keeps the wrong time holds a correction up for 10 minutes, in which multipliers are partial. `TestACorrectionIsDeclaredWhileOneSenderKeepsTheWrongTime` shows it.
  The nodes see the same when every machine has wrongly stepped back and one live sender is right, among others that stepped too or are late. There they must keep the old time (P23). To follow one event of the new time was the first rule, and failed in just that way: see above.
- A cursor of an earlier release is only two commit times, and the rebuilt region gives the same two to a reader that has had everything before them. So nothing can tell it from a sound one once its time has come. That goes too for one whose last page came from a node of that release.
- A restored region that is resumed before its twin's rebuild publishes under its old terms. If the wrong time comes before that rebuild, a cursor of that time that is first used afterwards skips those publications.
  Nor is a cursor refused whose reader began when some of the wrong time had already expired, or had passed eight or more of a region's terms in it.
- Events that were acknowledged by the wrong time reach the twin only when it comes. A twin that merged a future time under an earlier release still hands it back to a rebuilt region.

**The runbook's restore** is tried on real processes by `both_boot_ahead` in test/promises. Its backup is a minute old. One that is older than `--max-age` loses acknowledged events.
The restore takes back the watermarks of the wrong time, as a rebuild does in [ROW-5](ROW-5-watermarks-of-a-lost-region.md). So the scenario holds those reads to what was committed before the restore. It used to excuse any event that they lacked.

**Other ways out that were looked at,** none of them in code:

- To serve while the logs stand still ahead would leave `partial` false in a cut, and stop every period that goes by commit time, such as budgets and trimming. By then the windows and identities may be forgotten too.
- To found new logs over the old checkpoints keeps the totals. It needs a floor below which resends are refused, 15 minutes without windows or prices, and new dates for boards, histories and caps.
- After a leap of more than `--max-age`, no sound sender's event is timely, so nothing is acknowledged. Logs and checkpoints could stay as they were before the leap until the first ack,
  and an operator could take every node back to that point, as in a restore. Meanwhile nothing could be trimmed, moved or rebuilt. A smaller leap would still have to be waited for.

**Cost.** Three fields in `Knock`, which an earlier release passes over; one knock between each pair of twin replicas every 5 s, and five a second while they disagree or are cut off, or one is of an earlier release. A region that starts in a cut commits up to 3 s later.
A region whose clocks are over 3 s behind its logs serves no reads, where it used to give the past as the present. For a single node, see [STATE-12](STATE-12-a-clock-behind-stops-prices.md). A rebuild in place is refused while a log is ahead.
A sound region that was rebooted while its twin was down refuses events if the twin returns with clocks that are behind, until those are right. It used to go on. To its logs that looks just as if they had run ahead themselves:
`TestARebootedLogRefusesUntilATwinThatIsBehindIsPutRight`.
After an outage of both regions of over 6 minutes, or a restore, machines that don't vouch for their clocks wait for the first event, or 2.5 minutes. The hold adds a field to `Knock` and one to the status, and nothing on disk.
A wrong step back of all clocks, or in a cut of one region's, is followed if the senders make it too or are all that late, or if none is sending live and it is shorter than an outage that the nodes came back from. Those runs look just like a correction.
It stops service until it is undone, and at most for its length. One that stood for 10 minutes always did. A node without a log notes only the events that it can't take, so there a single old one is enough.

**Tests.** In the simulator, `TestALogDoesNotFollowClocksThatItsTwinContradicts`, `TestARegionThatRanAheadRefusesAndIsCuredByARebuild` and their neighbours; `TestBothRegionsThatRunAheadGiveNoWrongPrice`, `TestBothRegionsThatStartedAheadServeAgain` and three of a long outage. `TestBothRegionsThatRanAheadRefuseAndSayWhy` shows the refusal, and `TestAfterAnOutageOfBothRegionsPricesArePartialUntilEventsCome` the cost with right clocks.
`TestAStepBackIsFollowedAtOnceIfItLooksLikeACorrection` and its neighbours in platform/clock, which the simulator doesn't run; `TestACursorFromTheFutureIsRefused` and `TestARegionWhoseClocksAreBehindRefusesNoCursorForGood` in the gateway.
For cursors whose time has come, `TestACursorFromAWrongTimePassesOverNothing` and `TestACursorOfTheRightTimeOutlastsARebuild` in the simulator, and `TestACursorIsRefusedOnlyIfItIsPastATermThatItsReaderNeverHad` and its neighbours in pricing/history.
On real processes, `both_are_held`, `both_restart_ahead`, `TestBothRegionsThatRanAheadRefuseOnceTheClocksAreRight`, `TestARegionThatStartsWithItsClocksAheadIsHeldByItsTwin` and `TestARegionThatRanAheadInACutIsRebuilt`.
The simulator now judges recovery, agreement and prices after `many clocks jump`, unless a region that is far ahead has no sound twin. `chaos` has `wrong_clock_start` and `wrong_clock_cut`, and holds prices' dates to the clock after them.

## The doubt outlasts its disputes

With every clock 4 s ahead and a sender of the right time, windows that ended in the future were called whole. There were two causes, and the test's mark had hidden the second, since it accepted any failure with the right words.

1. The doubt ended 60 times the leap after the leap, whatever the senders said. It now ends that long after the last dispute, and never within the hold or while a new leader has yet to be told of the disputes.
2. After 113 s a replica's uptime, which ran fast, had made up for the leap, and so confirmed it. A replica now stays as far behind its clock as it was when it learned of the leap. A sudden gain of over a second is kept, since that is a clock being put right.

**Cost.** After a true outage of both regions, senders that are all later than half of it keep answers `partial` until most of a second's events are timely. Before, that ended after 60 times the outage. They look just like right senders under wrong clocks, so one of the two had to lose, and a declared answer is better than a wrong one.

**No fix exists** where no event reaches a log for 2.5 minutes: every clock leapt, or the cluster was down that long. That holds for each side of a cut, and the side that believes its clocks confirms them to the other at the heal.
An event that the wrong clocks put past `--max-age` reaches no log, and so disputes nothing. It looks like a sender that is stuck on events from before a true outage.

**Tests.** `TestNoWindowEndsInTheFutureForAsLongAsEventsDisputeALeap` fails with either cause. `TestAFastUptimeConfirmsNoLeapButACorrectedClockDoes` has the second alone.
