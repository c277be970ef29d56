# PRICE-18: Smoothing that begins beside a range that is down leaves cells partial

**Fixed, but for a stated limit.** It is fixed for a range that is down in one region, while the link is up. A policy that begins smoothing is otherwise refused. It is what the fix of [PRICE-7](PRICE-7-smoothing-makes-prices-partial.md) left. No answer was wrong: the watermark said how late it was.

**How it shows.** A range has no holder for over 3 s just as a policy first smooths the cells beside its own, as when both its replicas are down. Those cells keep their old rule and are partial until it has one, though their own range is sound.
A holder that had started since used to refuse them, which ended with [PRICE-17](PRICE-17-no-drop-without-a-rule.md).

**Cause.** A smoothed price needs the neighbours' targets, and a range announces those only once a policy asks for them.

**Why it stays for a range that is down in both regions.** Take two runs with no smoothing. In one a cell's neighbour has a crowd and in the other it has none, and the logs have been trimmed since.
Then every node with a copy of the neighbour's range goes down, in both regions, and a policy smooths the cell. Its price must be 1.3 in one run and 1.0 in the other, by the time that its watermark reaches the policy's commit time.
The nodes that are left can tell the runs apart only if they were told of the crowd beforehand. So either the watermark waits, or a cluster that doesn't smooth pays for smoothing, which it is promised not to.

**What was tried.**

- A timer that ends the wait. It gave prices by another rule than the documented one.
- To announce always. A build that did only that was measured with the default policy, once each way, by `twinsurge bench --fill 1m --duration 30s` on four cores of a busy machine.
  Every cell above 1.0 makes six more rings in each copy, so the memory grows with the cells:

| scale | server cores | announcing always | memory, GB | announcing always |
|---|---|---|---|---|
| 0.05 | 0.76 | 0.81 | 2.50 | 2.58 |
| 0.2 | 1.46 | 1.52 | 3.70 | 4.75 |

  That is 28% more memory for every cluster, to spare some a partial answer while two nodes are down. It would also put steps in the log of a region that owns no zone, and an override that lost those would count as a loss of prices.

**Fix.** The same range in the other region counts the same events. Once it has announced under a new policy, and every 64 s, its holder puts a summary of its targets in a step, and that is shipped.
A range that hears one keeps it beside its own rings, and uses it only while the region's own range has not announced under that policy (`board/borrowed.go`). A holder whose windows lag by a second sends none, so a cut's view is never lent.

| not chosen | why |
|---|---|
| The log's leader takes a summary only for a range with no lease | A holder that has just died still has its lease, and the next summary is a minute away |
| Put the twin's targets in the region's own rings | The returning holder announces only what differs from its own last word, so it would have to retract everything, which each range pays for with a search. A holder also reads its own steps early, out of the log's order |
| Ship the declaring step's notices | They race the region's own on a healthy cluster, and leave out targets that a node which is late to hear of the policy still needs. A summary comes a round of the feed later, and has all |
| Ship every notice | The link would carry each change of a target, to spare a rare case a minute's delay |

**Cost.** Nothing without smoothing. With it, 11 bytes of the link for each cell above 1.0 in each 64 s, and the feed hands those to the ranges, which nearly always pass over them.

**The refusal.** Before a node stores a policy that may smooth a new cell, it asks every range's holder, in either region. If one is silent for 3 s, the policy is `unavailable`. That costs a round of calls for such a policy, and none can be put while a range is down. `TestSmoothingDoesNotBeginWhileARangeIsDown` in test shows it.

**The limit** is a range that goes down in both regions in the second after that check, or is down in the other region when the policy gets there, and a cut follows at once.
A second reading checked the argument above. It holds once a policy has its commit time, but it doesn't show that no design could do better. To announce always would close the case, at the cost above. So might a policy that gets its commit time only after every range of both regions has announced, which was not built.
Neither was chosen, since no answer is wrong: the cell keeps its earlier rule, names that policy, obeys caps, and has a watermark before the new policy's commit time. Only freshness is lost, and only while every replica of a range is down.
`TestACellBesideARangeThatIsDownKeepsItsRuleAndSaysSo` checks the rule, the policy and the watermark, and `TestADropToACapBesideARangeThatIsDownInBothRegionsHasEveryInput` the caps. A marked test that asked for a fresh price in this case was removed.

**Tests.** `TestACellBesideARangeThatIsDownStaysFreshAsSmoothingBegins` and `TestACellIsSmoothedByTheTwinsTargetsWhileItsNeighboursRangeIsDown` in the simulator. The four tests of a cell that waits now take the range down in both regions.
