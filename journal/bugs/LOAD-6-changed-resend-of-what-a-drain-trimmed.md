# LOAD-6: a changed resend of what a drain had trimmed counted in the twin alone

**How it showed.** In a script, after the fix of [LOAD-4](LOAD-4-full-node-never-mends.md); no release had it. A region that was short of room trimmed a batch early, and restarted as a whole in a second cut.
A client resent a part of that batch, with one event changed, which passes for a duplicate. The twin then counted the changed event too, and the regions differed.

**Cause.** In a doubt, a resend is shipped again if the twin's merged entries don't show that it has the batch. The log's own copy is what is shipped, and until early trims it was always there. Without it, the resend was shipped as it came.

**Fix.** What a log has trimmed is not in doubt: the twin had merged it.

**Cost.** None.

**Test.** `TestAChangedResendOfWhatADrainHasTrimmedIsNotShipped` in `internal/log/shard`.
