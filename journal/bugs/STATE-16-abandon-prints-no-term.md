# STATE-16: `region abandon` could print 0 as the term to carry

**How it showed.** `TestOperatorCanAbandonThatReplica` failed once under the race detector: the command ended with `--after 0`, which would order nothing.

**Cause.** The command repeats its call until status shows no log waiting. Since the call checks the operator's word, one that found every log running gave no order, and so had no term. The command printed that last answer.

**Fix.** Such a call gives an order that abandons nothing, and returns the logs' term. The command keeps the highest that it has had.

**Cost.** None.

**Test.** `TestOperatorCanAbandonThatReplica` in test now repeats the call once the logs run.
