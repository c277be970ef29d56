# ROW-10: A rebuild drops prices that the twin has lost too

**Open.** Status now says so before the rebuild. The prices are still dropped. A fix is written, and not applied.

**How it shows.** Both regions are overridden, with no rebuild in between, and each loses publications that the other holds. Status asks for a rebuild of either. The first one drops those that only the rebuilt region held, and both are then called healthy.
The same goes if the rebuilt region had lost events, and its twin only prices.

**Cause.** Before a rebuild, a region gives its twin only what it accepted itself. The twin's steps are in its ranges' histories, and the rebuild replaces those.

**Done so far.** Status's advice names the prices that a rebuild would drop, and says to save them first. `twinsurge history` at a node of that region lists them, marked partial. `TestStatusNamesTheRegionToRebuild` in internal/cluster/health checks the advice.

**Considered, and not built.**

- To refuse the rebuild until those prices have expired. Both regions refuse scans meanwhile, so the sink and the export would lose more than the rebuild does.
- To give them back as later steps. A replica that ran ahead of its log has them already, so a scan that changes replicas would give them twice, or not at all.

**A fix that works, and awaits review,** is in [the patch](ROW-10-rebuild-drops-the-twins-lost-prices.patch) beside this file. It has its tests, its documents and the generated code, so `make generate` is needed only after a conflict there. Apply it with `git apply`, and delete it.

- Before a log drains, its leader asks any replica of each of its ranges for the twin's records from the twin's hole, a page at a time. That takes no lease, so a region that abstains takes part. See `internal/log/shard/handback.go`.
- The pages go in the log, as steps with no term. So they are shipped, replayed and waited for like any step, and no replica of the twin has to answer.
- The twin stores a page beside its segments and rewrites nothing. A reader finds each record in the segment that covers its original commit time, unless that has the step already. So cursors keep their meaning, and a page may come twice. See `internal/pricing/history/returned.go`.

**Cost.** A rebuild of a region whose twin lacks prices takes longer, and waits for a loaded replica of each range, unless no node has a checkpoint of it. Every rebuild waits for a twin that has just restarted to find out whether it lost any.
The twin stores the stretch around its hole twice until that expires. There are two new messages, two fields and a kind of segment, all of cluster version 3. Below that version the prices are still dropped, and status warns of it.

**What passed with it.** The test below, made stricter, and three more of the fix. Two of them were seen to fail with the hand-back switched off. The simulator's tests and 300 seeds, the changed packages, lint, and two rebuilds with real processes, in neither of which the twin lacks prices.
A first version hung the rebuild if another log had lost its data and the nodes then restarted, since only a range that was served would answer. Now any that is loaded does.

**What is left.**

- Nobody has tried to break it. It has not run with real processes in this bug's own case, with a hole of many pages, or with a change of leader midway.
- A range that can neither load nor find that no node has its checkpoint holds the rebuild up, and status doesn't say why.
- One replica is asked to speak for a range. If both regions' logs have lost a step, and only the other replica had read it, it is dropped.
- The hole is taken to end at the later of the twin's `overridden_at` and `repeats_until`. No test has a slow clock or a forgotten override here.
- A program that knows version 3 but not this change would take a page for an empty step, and can't read a checkpoint that has one rightly. If version 3 is released first, this needs version 4.

**Shown by** `TestARebuildKeepsThePricesThatTheTwinHasLostToo` in internal/harness/sim.
