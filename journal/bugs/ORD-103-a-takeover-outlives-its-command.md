# ORD-103: A takeover that its command gave up on is obeyed later

- **Found by** the check of operators' orders, on real processes.
- **Showed as** a region that took every zone minutes after the command had failed.
- **Cause.** The order waited in the leader's list for a leap of the clocks to be confirmed, with no limit.
- **Fix.** The leader checks the guard again in the entry that would carry the order out. A command's guard ends by the command's deadline. [The design](../guards.md) has the options and the cost.
- **Test.** `TestATakeoverThatWaitsForTheClocksExpires` and `TestAnOrderThatNoLogHasBegunExpires`.
