# ORD-101: A paused node repeats a `region resume` when it wakes

- **Found by** the check of operators' orders, on real processes.
- **Showed as** a region that priced again after the witness had given its zones away.
- **Cause.** The order named no life, so it opened or exempted any later one.
- **Fix.** Its guard names the life, and expires. [The design](../guards.md) has the options and the cost.
- **Test.** `TestAResumeOpensNoLaterLife`.

The script that first showed it pauses a voter, and a resume now needs every voter. `TestAResumeInAPausedNodeDoesNotUndoTheWitness` pauses a fourth node, which has no log.
