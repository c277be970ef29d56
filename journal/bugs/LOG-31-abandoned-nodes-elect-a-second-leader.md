# LOG-31: abandoned nodes that returned elected a second leader beside one that they had dropped

**How it showed.** In the simulator's seed 770, with the patch of [JUDGE-2](JUDGE-2-prices-after-an-override-with-a-slow-clock.md), which changed its timing.
The west's logs dropped west-3 while it was down. The other four nodes then stopped, and west-3 went on alone by `region abandon`. The four came back on their own disks and elected a leader within 50 ms.
Each log had two leaders from then on. west-3 was stranded and still acknowledged events, and the rebuild never ended.

**Cause.** Their roster no longer had that node, so their election didn't wait for it. Two running logs with no member in common never spoke, and neither would have given way.
Had the four restarted, they would have given way, with all that they had acknowledged since. And a twin that heard both sides took their shipments by turns, so that each passed over events of the other.

**Fix.** The election can't be prevented: to its nodes it is a plain restart beside a dead node, for which they must not wait. So the two logs are made one when they meet, from cluster version 3.

- A leader shows itself each second to the planned nodes that its roster lacks.
- A replica that hears of an override, and may have gone on since, stands aside, even if it leads (`internal/log/quorum/heir.go`). No clock decides that: it is running, or has entries of a later era than the fork, or, if the override is not the first after its lineage, of an era that the override's ancestry doesn't show.
- It sends the override's leader the events and caps that the twin has not confirmed, and gives way once they are committed (`internal/log/shard/bequest.go`). That needs neither an election nor the link. If the override falls silent first, it goes on as it was.
- The override records the commit times at which both ran. Every range that goes on from one of those counts as strayed, since the two logs' commit times can coincide, and it would count the events twice.
- The twin is deaf to the abandoned side while it hears the other. Its log records which side it last took. When it changes sides it says so, and the log that it returns to ships again what it passed over (`internal/log/shard/sides.go`).

The override's terms are beyond the other side's, as after any override, so the two share no epoch. `models/lineage.pml` has the rule as `DROPPED`, and fails without it (`NO_BEQUEST`, `RUNNING_ONLY`). It has no twin for that case.

**Cost.** Two messages, two fields in `Pairing`, and one in the greeting to a region that has been overridden. After two logs have met, the region's ranges give no counts until it is rebuilt or found equal, and status asks for a rebuild. A log that returns after its override's disk is lost is unheard for up to a second.
A replica that must hand something over doesn't join while the override has no leader or takes no events, and status names two histories meanwhile. Events that the command gave up may count after all.

**Limits.** Sides that can't hear each other both acknowledge and both publish, and what that does to watermarks and the history is open as [LOG-35](LOG-35-two-logs-before-they-meet.md).
Events that have passed `--max-age` before the sides meet are left out, counted in status and kept in `*.astray`, as in [LOG-18](LOG-18-disks-away-past-the-age-limit.md).
If a sender gave one identity to different events on the two sides, only the survivor's counts, and status reports a clash, as in [ROW-8](ROW-8-reuse-after-an-override.md).
A running log that was rebuilt after the override doesn't stand aside. The twin refuses the override then, and takes its events as a salvage, and an operator empties its nodes.

**What the first version of the fix got wrong.**

- Only the twin's leader remembered the side. If it changed at any time in a cut after the twin had gone on along the abandoned side, the survivor's acknowledged events were passed over for good, in 11 of 12 seeds. A new leader of the survivor's log also ignored the side in the first receipt, and lost them in 4 of 12. `TestTheTwinGetsWhatItPassedOverThoughALeaderChanges` shows both.
- A survivor that went on alone a second time took the twin's position for its own, since it lay before the latest override. If the abandoned side had taken no events, nothing else showed it, and the survivor's were passed over for good, in 12 of 16 runs.
  Any side but the latest override's now counts as another, so after a second override a log always ships again what the twin had not confirmed: `TestTheTwinGetsWhatItPassedOverThoughTheSurvivorGoesOnAloneAgain`.
- Any disk from before two overrides stood aside, though it had never gone on. If it came back in a restart of the whole region, it waited for a leader that needed its pledge: `TestADiskFromBeforeTwoOverridesDoesNotHoldUpARestart`. A disk that did go on, such as that of an override that was abandoned in turn, still waits so, and status names two histories.

**Tests.** `TestAbandonedNodesFoundNoSecondLogBesideOneThatTheyHadDropped` in internal/log/quorum, internal/log/shard/bequest_test.go, `TestTwoLogsOfOneRegionBecomeOne` in the simulator, and `two_running_logs` in test/promises.

**Since then** [admission](../lives.md) has replaced this repair. The tests are now those in internal/log/shard/two_logs_test.go.
