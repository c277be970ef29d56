# REC-13: A restore under earlier clocks takes epochs back

- **Found by** the review of the record.
- **Showed as** lower zone terms after the second of two restores, in the simulator.
- **Cause.** Both start from the same bytes, so only a clock orders them, and nothing checked the nodes'.
- **Fix.** The order carries its giver's clock, and a log that is over 2 s from that refuses. A resume or takeover of a dormant log is held to it likewise, so slow clocks put no ack behind a watermark. [The design](../restores-and-epochs.md#the-operators-clock) says what no rule can cover.
- **Cost.** A wrong clock on the operator's machine holds those orders up.
- **Tests.** `TestASecondRestorePassesTheFirstUnderEarlierClocks` and `TestOldDisksAreNotOpenedUnderSlowClocks`.
