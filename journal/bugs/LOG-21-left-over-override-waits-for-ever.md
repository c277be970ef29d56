# LOG-21: a replica that was left over from an override waited for ever

**Open.** The wait is fixed, but the fix gives up acknowledged events that no operator gave up.

**How it showed.** In the simulator's seed 2057, with "disk from before an override" forced. A node went on alone twice and copied that log to a newcomer. Then it got its earlier disk back, and the region went on in the first log.
The plan took the log from the newcomer, but its replica stayed, asked for an election, and kept status from ever being healthy. No log needed it, so status did not name it as another history either.

**Cause.** Its lineage was the later one, and `outlivedBy` lets an override give way only to its own parent. A leader dismisses only replicas of its own lineage.

**Fix.** An override that never got back to three disks also gives way, whatever its descent, if the plan no longer gives its node the log and another log has a leader (`leftOverBeside`). Its files are set aside, not deleted.
While the plan does give it the log, nothing changes: status names two histories, and an operator chooses.

**Cost.** What only that replica held, and never reached the twin, is then in `*.astray` files without an operator's having been asked. It was in no running log before either. The model has no plan, and so doesn't cover this rule.

**What is left.** Those events were acknowledged, and a disk of the region still holds them, so they should end up in both regions (P43). They don't count, and only a warning in that node's log says that files were set aside. Status doesn't.
It takes an override that never got back to three disks, events that didn't cross, and the return of the disk that went on as it was before the override. An override that gives way to its own parent is set aside in the same way.

No fix has been tried, and one can exist. To take the rule out would bring the wait back, and still count none of those events. The replica would have to hand them to the twin before it gives way, as a superseded log does in `internal/log/shard/salvage.go`.
Only a leader does that, and this replica can't be elected. Short of that, it could stay and be named by status, until an operator gives it up.

**Tests.** `TestAnOverrideThatThePlanHasDoneWithoutRetires` in internal/log/quorum. `TestWhatOnlyALeftOverOverrideHoldsIsNotGivenUpUnasked` shows what is left.
