# ROW-10: A rebuild drops prices that the twin has lost too

**Open.** Status now says so before the rebuild. The prices are still dropped.

**How it shows.** Both regions are overridden, with no rebuild in between, and each loses publications that the other holds. Status asks for a rebuild of either. The first one drops those that only the rebuilt region held, and both are then called healthy.
The same goes if the rebuilt region had lost events, and its twin only prices.

**Cause.** Before a rebuild, a region gives its twin only what it accepted itself. The twin's steps are in its ranges' histories, and the rebuild replaces those.

**Done so far.** Status's advice names the prices that a rebuild would drop, and says to save them first. `twinsurge history` at a node of that region lists them, marked partial. `TestStatusNamesTheRegionToRebuild` in internal/cluster/health checks the advice.

**Considered, and not built.**

- To refuse the rebuild until those prices have expired. Both regions refuse scans meanwhile, so the sink and the export would lose more than the rebuild does.
- To give them back as later steps. A replica that ran ahead of its log has them already, so a scan that changes replicas would give them twice, or not at all.

**To try.** While a region drains, have each range's holder send the twin's records from the hole, as a segment. A replica merges them into the segment that covers their commit times, less those that it has, so cursors keep their meaning.
The drain must then wait until every replica of the twin has done so, and a holder that abstains must still take part.

**Shown by** `TestARebuildKeepsThePricesThatTheTwinHasLostToo` in internal/harness/sim.
