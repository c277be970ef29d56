# ROW-10: A rebuild drops prices that the twin has lost too

**How it showed.** Both regions are overridden, with no rebuild in between, and each loses publications that the other holds. Status asks for a rebuild of either. The first one drops those that only the rebuilt region held, and both are then called healthy.
The same goes if the rebuilt region had lost events, and its twin only prices.

**Cause.** Before a rebuild, a region gives its twin only what it accepted itself. The twin's steps are in its ranges' histories, and the rebuild replaces those.

**Fix.**

- Before a log drains, its leader asks each replica of each of its ranges for the twin's records from the twin's hole, a page at a time. That takes no lease, so a region that abstains takes part. See `internal/log/recovery/prices.go`.
- The pages go in the log, as steps with no term. So they are shipped, replayed and waited for like any step, and no replica of the twin has to answer.
- The twin stores a page beside its segments and rewrites nothing. A reader finds each record in the segment that covers its original commit time, unless that has the step already. So cursors keep their meaning, and a page may come twice. See `internal/pricing/history/returned.go`.
- Both replicas are asked, as one may have read a step that both regions' logs then lost. One that is silent for ten seconds is done without, but only if the other has given all.
- The twin's log calls itself whole from the entry that adopts the rebuilt region. A range that has yet to read that far may lack pages, so the feed keeps its history held: see `mended_at`.

**A rebuild says why it waits,** in the command's output and in status: for a range none of whose replicas answers, or for a twin that has yet to hear whether it lost anything.
A range is passed over if no node has a checkpoint of it, or if another log is being refilled already, so that none of its own can load.

**Cost.** A rebuild of a region whose twin lacks prices takes longer, and waits for a loaded replica of each range, unless no node has a checkpoint of it. Every rebuild waits for a twin that has just restarted to find out whether it lost any.
The twin stores the stretch around its hole up to three times until that expires. There are two new messages, three fields and a kind of segment, all of cluster version 3. Below that version the prices are still dropped, and status warns of it.

**Considered, and not built.**

- To refuse the rebuild until those prices have expired. Both regions refuse scans meanwhile, so the sink and the export would lose more than the rebuild does.
- To give them back as later steps. A replica that ran ahead of its log has them already, so a scan that changes replicas would give them twice, or not at all.

**Shown by** `TestARebuildKeepsThePricesThatTheTwinHasLostToo` and its neighbours in internal/harness/sim/handback_test.go and olddisks_test.go, and `TestReturnedRecordsAreReadOnceAndInTheirPlace` in internal/pricing/history. `TestARangeLacksPricesUntilItHasReadThoseThatWereHandedBack` is in internal/log/feed. On real processes, `both_lose_prices` of test/promises has a hole of several pages.
