# LOG-5. Seconds of wrong clocks at a start gave wrong prices for hours

**Open.** Fixed unless both regions run ahead. For most of that there is [a patch](LOG-5-a-leap-waits-for-a-sender.patch), which nobody has tried to break yet.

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

**Still open.** If both regions run ahead, both refuse and say why, but neither can be rebuilt from the other. That needs a commit time that can go back, in the logs, the checkpoints, the windows' floors and the history.
Events that were acknowledged by the wrong time reach the twin only when it comes. A twin that merged a future time under an earlier release still hands it back to a rebuilt region.

**The runbook's restore** is tried on real processes by `both_boot_ahead` in test/promises. It held with the clocks two hours and ten minutes ahead: service was back 16 to 24 s after the nodes started on the backup, and every batch counted once after the resend.
Its first runs broke, and the runbook has been corrected for what they showed:

- Nodes that both regions have seconded don't follow their machines back for 10 minutes. With every machine's clock right, both regions were called healthy and ready, and gave 1.0 for a busy cell, not partial, from windows that were two hours ahead. They refuse only once they are restarted. **That is a wrong answer, and is open.**
- A history cursor from the wrong time skips all that the restored cluster publishes, with no error. The Kafka sink keeps such cursors; it was not run.

The scenario excuses the watermarks that were given by the wrong time, which the restore takes back as a rebuild does in [ROW-5](ROW-5-watermarks-of-a-lost-region.md). Its backup is a minute old. One that is older than `--max-age` loses acknowledged events.

**The patch** keeps a long leap out of commit time, so that nothing has to go back. To the clocks a wrong start looks just like a long outage, but not to the senders.
A log follows a leap of more than 5 minutes plus `--max-ahead` only once something shows that the time has come: an event, a twin's or a sibling's commit time, or a kernel that calls its clock synchronised. A cluster on loopback trusts its one clock.
Until then it goes on from the last time that was shown, as when its twin contradicts it: reads are partial, no multipliers are published, and status and `/readyz` say why. That holds in a cut too.
The way out is to put the clocks right and restart the nodes. It needs no backup, and loses nothing. The rule is in `log/shard/leap.go`; it adds a field to `Knock` and one to the status, and nothing on disk.

What passed with it:

- Its own test of both regions starting from 10 minutes to a year ahead, with and without a cut. Without the rule it fails, with wrong prices. Another has an event end an outage of 20 minutes.
- On real processes `both_are_held`, two hours and ten minutes ahead: healthy 5 s after the restart, with no batch lost and no wrong answer. By hand, an idle cluster followed a leap that its machine vouched for, and another within a second of one event.
- The simulator's tests, seeds 1 to 600, the tests of `log/shard`, the two real-process tests named below, `both_boot_ahead`, and lint. Only 13 of those seeds move many clocks.

Tests that need a log to run ahead now confirm the leap, by `confirmLeap` or the fault `clock_vouched`. What they expect is unchanged.

What is left before it lands:

- An attack, the rest of ./test, `-race`, `chaos`, `boots_ahead_in_cut`, and a twin of an earlier release. The call to `adjtimex` has never run, since every test is on loopback.
- **Its cost.** After a true outage of both regions of over 6 minutes, or a restore, machines that don't vouch for their clocks wait for the first event. `/readyz` fails meanwhile, so a load balancer may never send one. An operator's command to confirm the time may be wanted.
- The gateway takes a held log's time as a rival, but that is behind by the length of the outage. If that is over `--max-ahead` and the leap over `--max-age`, sound events should still get a final `too_old`, as they do today.

What it leaves open: a leap of up to 6 minutes is followed and must be waited for, and so is any that one sender or one time service with the same error confirms. `TestBothRegionsThatRanAheadServeAgain` goes on showing that.
Nor does it help logs that are ahead already. Only a commit time that can go back would.

**Other ways out that were looked at,** none of them in code:

- To serve while the logs stand still ahead would leave `partial` false in a cut, and stop every period that goes by commit time, such as budgets and trimming. By then the windows and identities may be forgotten too.
- To found new logs over the old checkpoints keeps the totals. It needs a floor below which resends are refused, 15 minutes without windows or prices, and new dates for boards, histories and caps.
- After a leap of more than `--max-age`, no sound sender's event is timely, so nothing is acknowledged. Logs and checkpoints could stay as they were before the leap until the first ack,
  and an operator could take every node back to that point, as in a restore. Meanwhile nothing could be trimmed, moved or rebuilt. A smaller leap would still have to be waited for.

**Cost.** Three fields in `Knock`, which an earlier release passes over; one knock between each pair of twin replicas every 5 s, and five a second while they disagree or are cut off, or one is of an earlier release. A region that starts in a cut commits up to 3 s later.
A region whose clocks are over 3 s behind its logs serves no reads, where it used to give the past as the present. For a single node, see [STATE-12](STATE-12-a-clock-behind-stops-prices.md). A rebuild in place is refused while a log is ahead.
A sound region that was restarted while its twin was down refuses events if the twin returns with clocks that are behind, until those are right. It used to go on. To its logs that looks just as if they had run ahead themselves:
`TestARestartedLogRefusesUntilATwinThatIsBehindIsPutRight`.

**Tests.** In the simulator, `TestALogDoesNotFollowClocksThatItsTwinContradicts`, `TestARegionThatRanAheadRefusesAndIsCuredByARebuild` and their neighbours; `TestBothRegionsThatRanAheadServeAgain` and `TestBothRegionsThatRunAheadGiveNoWrongPrice` show what is open.
On real processes, `TestARegionThatStartsWithItsClocksAheadIsHeldByItsTwin` and `TestARegionThatRanAheadInACutIsRebuilt`.
The simulator now judges recovery, agreement and prices after `many clocks jump`, unless a region that is far ahead has no sound twin. `chaos` has `wrong_clock_start` and `wrong_clock_cut`, and holds prices' dates to the clock after them.
