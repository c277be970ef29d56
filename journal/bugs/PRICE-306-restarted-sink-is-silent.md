# PRICE-306: A restarted sink wrote nothing until it had read the whole history

**Found** by the check of the streams' fixes on real processes.

**How it showed.** The next price took 12.6 s, and 1.0 s in version 4.

**Cause.** Nothing showed that the topic was whole.

**Fix.** [The bookmark](../sink-by-topic.md) does, and the sink then goes on from the records' cursors.

**Cost.** As PRICE-301.

**Test.** `TestARestartBlamesRetentionOnlyIfThatHasRemovedMore` has the rule. No test times a start.
