# ORD-102: A policy that is sent to both regions undoes its successor

- **Found by** the check of operators' orders, on real processes.
- **Showed as** a price of 4.0 under a last policy with a `max` of 1.2.
- **Cause.** Each region gave its copy a version from its own commit time, and the highest won.
- **Fix.** A leader that merges such a second copy, whose first has been replaced, lists it in the register's horizon, and it moves to the archive. A rule in the merge itself would have been shorter, but replicas that had archived the first copy would have disagreed, and old logs would have replayed to other digests. Putting the successor again under a new version would have left its author with a stale `if_version`.
- **Cost.** One field of the horizon. The region that took the second copy goes by it until the regions meet, and its `policy_version` then falls.
- **Test.** `TestAPolicyThatBothRegionsTookUndoesNoLaterOne`.
