# JUDGE-2: prices made after an override in a cut, with a slow clock, were dropped from the history

Found when the simulator's seeds began to hold the history to what clients were given: 1 of 1,000 showed it.

**How it showed.** As in [LOG-3](LOG-3-override-with-a-slow-clock.md), a replica that was behind went on alone in a cut, with a slow clock. On the witness's word it priced again.
After the heal and the rebuild that status asked for, those publications were in neither history, though no disk that held them was lost (P34).

**Cause.** The steps had commit times that the twin had already passed. Events of that kind were shipped again, and steps were not.

**Fix.** It has two parts.

- With a witness, an overridden log that has not heard its twin stays muted until its time is past the witness's `reached_ms` and its time of day. So no answer that the twin has called whole changes.
- Steps that are made sooner, as after `region resume`, are shipped as copies, and so are all that follow them in that cut: see `internal/log/shard/stepsagain.go`. The twin gets them in order, at commit times past its position, while it holds its watermark.
  So its boards, streams and scans take them as they take any step. The two regions' cursors then differ, so the survivor leaves scans to the twin, and status asks for a rebuild.

An earlier patch shipped only the steps that were passed over, for the history alone. They came behind later ones, so a sink would have had to drop them or go back.
It also took every step of a doubt to be unshipped, though another history may have settled that doubt and shipped them. The twin now remembers the eras of the last doubts that it saw settled.
The pages of [ROW-10](ROW-10-rebuild-drops-the-twins-lost-prices.md) don't serve here: they keep their commit times, which a scan at the twin may have passed.
If the twin is rebuilt first, those pages bring the copies back. The history gives no returned record that it has under another commit time.

**What the first fix missed.**

- It knew only that another history had settled the doubt, and so copied the steps of its latest era alone. A survivor that restarted in the cut lost those that it had made before.
- Late shipments of the history that was given up could move the twin past the copies' commit times, and its ranges then dropped them. See the tickets below.
- The lists of eras held eight, and then 128, and an era that they had no room for counted as shipped. See the lists below.
- A restated record that was handed back came twice in a scan.
- A witness whose clock was ahead kept the survivor muted after that clock was put right.

**Tickets.** The twin's leader at first remembered which doubt it had answered. A new leader, a late probe or an unasked receipt got round that. The deafness of [LOG-31](LOG-31-abandoned-nodes-elect-a-second-leader.md) covers only a second.
Now a shipment bears the ticket of the last receipt, and is refused unless that is the current one. The ticket changes with the twin's leader, and whenever another leader probes.
A log in doubt goes only by a ticket that was made since its own probe, by a leader that has committed since hearing it, and so is not deposed.
A twin that is being refilled commits only what it is shipped, and was at first believed without that. It now calls the roll of its voters, and names the prober only once they have answered.
A history that is gone can't learn a new ticket, and a living one gets it with the refusal. So nothing is stored, and no two histories have to be ordered, which eras can't do: an older one may return.

**The lists.** A forgotten era can't count as unshipped either: if another history had shipped its steps, they would come twice and take a price back. So none is forgotten.
The lists keep only the eras in which a step was made before the twin was heard, and a greeting has them only from a probe until its sender ships, or until the twin has noted them.

**What the tickets brought out.** `abandon_with_slow_clocks` excuses the twin's watermark until status asks for a rebuild. Status could do so before the twin had heard what it was owed, and reads there then lacked events for a tenth of a second.
That happened in one of four runs without tickets, and in two of four with their first version, which showed the loss before it settled the doubt.
The twin now holds its watermark as soon as it hears of the override, and the survivor goes by no receipt until then. In two runs that polled status every 20 ms, the last such read came 0.5 s and 0.6 s before status asked.

The new timing also gave `TestReplicasThatStartTogetherElectPromptly` a story in which a replica began its survey just after answering another's, so that both stood. It now waits 50 ms: see `TestAReplicaThatHasAnsweredASurveyLetsItsSenderStand`.

**Cost.** A field in the witness's answer, and from cluster version 3 one in an entry, three in `Pairing`, one in a shipment and two in a receipt. With a witness, a survivor gives no prices for as long as its clock is slow by, again under each new leader in the cut, unless the operator resumes.
If any step was passed over, the steps of that cut are in the log twice, and no new one is taken while they are copied.
After a start of a whole region, shipping waits for one more probe, some 200 ms. What is on its way is sent again when a new leader probes.
That shows only on a narrow link: at 512 KiB a second, 60% full, a change of both leaders left the twin 5.3 s behind in a simulation, and 2.1 s without tickets. A change of one left it under 1.5 s behind either way.
Each start in which a region prices before it hears its twin adds some 20 bytes to every `Pairing` that either logs: its own until its next doubt, the twin's until a rebuild.

**What it leaves.** After a resume, the twin's history gains publications at times that it had called whole in the cut. That is LOG-3, and has no fix for the same reason.
Each log's twin holds its watermark on its own. If one log is still cut off when another shows the loss, status asks for the rebuild while the twin's reads are past events of the first that they lack.
That is LOG-3 as well, since for that log the cut has not ended, and it lies between an abandon and its rebuild, which P7 excepts. No test scripts it. `abandon_with_slow_clocks` asks for more, and meets it by timing.
A second leader of the same log that goes on probing can keep one in doubt from shipping, as the twin's echo names only the last that it heard. A deposed leader steps down, and one from before an override is not heeded, so that lasts only while two copies of a log both have a majority.

**The simulator** excused a publication that was dated before its region gave up data. It now goes by the true time at which that was first proposed, too.

**Tests.** internal/harness/sim/slow_override_test.go, with `TestPricesOutlastAnyNumberOfRestartsInOneDoubt` and the four `TestLateShipmentsHideNoPrices…`, which since LOG-31's fix pass without tickets too; in internal/log/shard, `TestLateShipmentsOfADeadHistoryDoNotMoveTheTwin` and `TestALeaderThatCannotCommitAdmitsNoLife` ([what became of the others](../log-tests.md)); and `TestARestatedRecordIsReadOnceThoughItsCopyIsReturned`. On real processes, `abandon_with_slow_clocks` and `kafka:slowly` in test/promises.

**Since then** [admission](../lives.md) has replaced this repair. The tests are now `TestASurvivorWithASlowClockChangesNoWholeHistory`, `TestLateShipmentsOfADeadLifeHideNoPrices` and `TestPricesOutlastAnyNumberOfRestartsInOneCut`.
