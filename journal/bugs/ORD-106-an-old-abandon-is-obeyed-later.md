# ORD-106: An old `region abandon` is carried out in a later incident

- **Found by** the check of operators' orders, on real processes.
- **Showed as** 20 acknowledged events that were gone for good, after a paused node woke with a copy of an earlier abandon.
- **Cause.** The request had only names, and was applied to the members of the moment.
- **Fix.** Its guard names each replica's wait for a leader, and expires. [The design](../guards.md) has the options and the cost.
- **Test.** `TestAnAbandonIsForOneWaitOnly`.
