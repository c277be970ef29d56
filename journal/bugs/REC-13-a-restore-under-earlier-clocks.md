# REC-13: A restore under earlier clocks takes epochs back

- **Found by** the review of the record.
- **Showed as** lower zone terms after the second of two restores, in the simulator.
- **Cause.** Both start from the same bytes, so only the clock or the operator can order them.
- **Fix.** None yet. [The design](../restores-and-epochs.md#what-is-left) needs a store outside both regions.
- **Cost.** None.
- **Test.** `TestASecondRestorePassesTheFirstUnderEarlierClocks`, marked as expected to fail.
