# JUDGE-2: prices made after an override in a cut, with a slow clock, were dropped from the history

**Open.** Fixed unless a further fault meets a late shipment of the history that was given up, or a list of 128 eras is full.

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
- Late shipments of the history that was given up could move the twin past the copies' commit times, and its ranges then dropped them. The twin now ignores them once it has answered the probe of a log in doubt.
- It forgot that when the link failed again before the copies had crossed, since any probe that showed no doubt ended it. One from the log that settled that doubt no longer does.
- The lists of eras held eight, so nine starts of a region in one cut were enough to lose an override's prices. They hold 128, which adds some 20 bytes to each greeting for each era that there has been.
- A restated record that was handed back came twice in a scan.
- A witness whose clock was ahead kept the survivor muted after that clock was put right.

**Cost.** A field in the witness's answer, and from cluster version 3 one in an entry and three in `Pairing`. With a witness, a survivor gives no prices for as long as its clock is slow by, again under each new leader in the cut, unless the operator resumes.
If any step was passed over, the steps of that cut are in the log twice, and no new one is taken while they are copied.

**What it leaves.** After a resume, the twin's history gains publications at times that it had called whole in the cut. That is LOG-3, and has no fix for the same reason.
Such prices can also still be lost:

- A late shipment moves the twin past the copies if the twin has changed leader since it answered, as only that leader knew of the answer. `TestLateShipmentsHideNoPricesThoughTheTwinChangesLeader` shows it, with a shipment that is held up for over 20 s and then reaches the new leader.
- So does one that follows a late probe of its history (`TestLateShipmentsHideNoPricesBehindALateProbe`), or a receipt that the survivor got unasked (`TestLateShipmentsHideNoPricesBehindAnUnaskedReceipt`).
- Those three scripts pass since [LOG-31](LOG-31-abandoned-nodes-elect-a-second-leader.md), as the twin is deaf to the history that was given up for a second after it has heard the survivor. Nothing stops a shipment outside that second.
- By reasoning, so does one from a history that settled the same doubt. No script has shown that.
- An era that the lists have no room for counts as shipped. That takes 128 starts of the whole region in one doubt, or since the survivor's disk last ran. Lists without a bound would grow in every message for as long as a region restarts in a loop. `TestPricesOutlastAnyNumberOfRestartsInOneDoubt` shows it.

**The patch** beside this file ends the late shipments by one rule, in place of what the twin's leader remembers. A shipment bears the ticket of the last receipt, and is refused unless that is the current one.
The ticket changes with the twin's leader, and whenever another leader probes. A log in doubt goes only by a ticket that was made since its own probe.
A history that is gone can't learn a new ticket, and a living one gets it with the refusal. So nothing is stored, and no two histories have to be ordered, which eras can't do: an older one may return.
It costs a field in a shipment and two in a receipt, from cluster version 3, and what is on its way is sent again when a new leader probes.

With it the three scripts above pass, and so do the shard's and the simulator's tests, and seeds 1 to 1000 but one. It is held back for two things:

- Seed 770 fails by [LOG-31](LOG-31-abandoned-nodes-elect-a-second-leader.md), which is there without the patch too.
- `abandon_with_slow_clocks` held in one of two runs. In the other, on a machine that was heavily overloaded, 37 reads at the twin lacked events for 0.1 s, 1.3 s after the heal, just past the time that the judge excuses. Whether the patch caused that is not known. It held in one run without the patch, and without that load.

It leaves the full lists. By reasoning, a leader of the twin that was paused and deposed could also answer with a position that its successor has passed.

**The simulator** excused a publication that was dated before its region gave up data. It now goes by the true time at which that was first proposed, too.

**Tests.** internal/harness/sim/slow_override_test.go, with `TestPricesOutlastManyRestartsInOneDoubt` and `TestLateShipmentsHideNoPricesThoughTheLinkFailsAgain`, and `TestARestatedRecordIsReadOnceThoughItsCopyIsReturned`. On real processes, `abandon_with_slow_clocks` and `kafka:slowly` in test/promises.
