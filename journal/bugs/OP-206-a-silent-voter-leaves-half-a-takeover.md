# OP-206: A takeover that is refused for a silent voter has been obeyed by other logs

- **Found by** the check of operators' tools, on real processes. It came with the rule that every voter records a resume.
- **Showed as** 9 of 24 cells with two owners, after a node died just before a takeover.
- **Cause.** A log that was waiting for its voters had answered the order, and any answer counted as a yes.
- **Fix** and **cost** are those of [OP-201](OP-201-a-refused-takeover-takes-half.md). A dormant log is ready only once every voter has recorded the order.
- **Test.** `TestNoLogTakesOverWhileAnotherAwaitsAVoter`.
