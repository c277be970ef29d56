# JUDGE-2: prices made after an override in a cut, with a slow clock, are dropped from the history

**Open.** Found when the simulator's seeds began to hold the history to what clients were given: 1 of 1,000 showed it.

**How it shows.** As in [LOG-3](LOG-3-override-with-a-slow-clock.md), a replica that was behind goes on alone in a cut, with a slow clock. On the witness's word it prices again.
After the heal and the rebuild that status asks for, those publications are in neither history, though no disk that held them was lost (P34). The events are kept.

**Cause**, inferred from LOG-3's. The steps have commit times that the twin had already passed. Events of that kind are shipped again before the rebuild, and steps are not.

**Tried, and not yet merged.** [The patch](JUDGE-2-prices-after-an-override-with-a-slow-clock.patch) keeps the prices in the simulator, in two parts.

- With a witness, an overridden log that has not heard its twin stays muted until its time is past the witness's `reached_ms` and its time of day. That alone still lost the prices after `region resume`.
- Steps that were made in the doubt, and that the twin passed over, are shipped again for its history alone, and status asks for a rebuild.

Both scripts, with a witness and with `region resume`, lose a price without it and keep it with it.
**But the script with a witness fails in its third seed, with or without the fix, so the patch would fail the tests as it is.** 0.7 s after the heal the twin's watermark for the survivor's region has moved on by 19 s,
and its total lacks 5 acknowledged events. It seems that the entries past its position are merged before the one that ships the earlier events again, which goes beyond what LOG-3 leaves open. That is not confirmed.
The seed passed at 9a2b4382 with the patch, and fails at ad8c99b4.
Apply it with `git apply -3`, delete it, and run `make generate`, as it leaves the generated code out. Nobody has tried to break it, and it has not run on real processes. With the patches of JUDGE-1, JUDGE-2 and ROW-25 together, 900 seeds passed, and all but one of the simulator's tests (see JUDGE-2).

**To check first.** A step that is shipped again comes after the twin has called its time whole. The simulator's "late price" check failed on that, and the patch has it pass over such copies: a reviewer must agree.
The seeds still excuse these publications (below), and none of them shipped a step again, so only the scripts hold the patch to them. No test has a stream, a scan or a reload from a checkpoint meet such a copy.
Status explains the wait in the words for a region that was wholly down.

**The simulator** excuses a publication that is dated before its region gave up data, and so these too.

**Shown by** `TestPricesMadeAfterAnOverrideWithASlowClockStayInTheHistory` in internal/harness/sim.
