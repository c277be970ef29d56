# STATE-37: an order opened a restored log on the strength of another history's checkpoint

**How it showed.** In the second seed of [JUDGE-8](JUDGE-8-a-later-disk-wins-and-is-lost.md), `region rebuild` opened the restored logs though a range could not follow them.
Only another restore mends that range, and it would forget what the logs had acknowledged meanwhile. [STATE-18](STATE-18-later-disk-wins-a-restored-log.md) meant to refuse such an order.

**Cause.** The order's check counted any copy that was past the trimmed entries. The feed also refuses a copy at an entry that the log doesn't have.

**The first fix** had both use `Extent.locate`, as a candidate that waits for its ranges still does. It left two cases, and a script showed each:

- Under slow clocks, the other history's copy is later than the log's last entry, so the feed has yet to refuse it.
- Each log judged a copy by itself. One went on from the backup and one from a later disk, each found a copy, and no copy followed both.

**Fix.** An order counts only a copy that is being served, which every log has gone on from, and that is not past the leader's last entry (`Tracker.AllFollow`).
A candidate can't go by that, as it has entries still to apply. A log that was never trimmed needs no copy, so none is trimmed on the strength of checkpoints past its end.
Status goes by the same rule. It used to offer the rebuild whenever the lost ranges were trying their checkpoints again, which failed `TestALaterDiskCostsNoRangeThoughAnotherNodeIsAbandoned` in one seed of 40.

| instead | why not |
|---|---|
| Report each copy's place in every log | A leader can judge only its own log's, so the dispatcher would have to intersect the answers |
| Withhold a copy that any log has refused | A replica does. A keeper never loads its copy, and so never hears a refusal |

**Cost.** In a dormant region, `resume`, `takeover` and the twin's `rebuild` wait until every range has loaded and caught up, where it was enough to be queued. Status offers no resume until then.
A range with no running replica holds them up until the planner gives it one.

**Tests.** `TestNoOrderOpensALogWhoseOnlyRecentCheckpointsAreOfAnotherHistory`, `TestNoOrderOpensALogWhoseOnlyRecentCheckpointsArePastItsEnd` and `TestNoOrderOpensLogsThatGoOnFromDifferentCopiesOfARange` in internal/harness/sim,
`TestARestoredLogIsOfferedARebuildOnlyOnceEveryRangeIsServed` in internal/cluster/health, and `TestNoLogIsTrimmedForCheckpointsPastItsEnd` in internal/log/feed. The second at first passed without the fix, with clocks 20 s slow: a node whose ranges don't load reports its kept copies only after 30 s.
