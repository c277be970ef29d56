# PRICE-18: Smoothing that begins beside a range that is down leaves cells partial

**Open.** It is what the fix of [PRICE-7](PRICE-7-smoothing-makes-prices-partial.md) left. No answer is wrong: the watermark says how late it is.

**How it shows.** A range has no holder for over 3 s just as a policy first smooths the cells beside its own, as when both its replicas are down. Those cells keep their old rule and are partial until it has one, though their own range is sound.
A holder that had started since used to refuse them, which ended with [PRICE-17](PRICE-17-no-drop-without-a-rule.md).

**Cause.** A smoothed price needs the neighbours' targets, and a range announces those only once a policy asks for them.

**Why it can't be closed for nothing.** Take two runs with no smoothing. In one a cell's neighbour has a crowd and in the other it has none, and the logs have been trimmed since.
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

**To try.** Ship the steps that declare a range's targets to the twin, whose log would take their notices only for a range that has no holder there, and only if they are fresh.
That costs nothing without smoothing, and would leave only the runs above, with the range down in both regions.

**Test.** `TestACellBesideARangeThatIsDownStaysFreshAsSmoothingBegins` in the simulator.
