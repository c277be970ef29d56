# REC-17: Status calls a serving region "wholly down"

**Fixed** in 43efeeb6. Found in a review of the recorded limits, at 263c8dce, and shown on real nodes.

**How it showed.** A cut caught a log half added. The east took events and gave prices, but status called it unavailable, and offered `region resume`.

**Cause.** The new log's `pricing_muted` and `refusing` counted in the verdict.

**Fix.** Status judges a log that is still being added apart from the others.

**Cost.** None was recorded.

**Test.** `TestNodesAreReadyInACutThatCatchesALogHalfAdded` in internal/harness/sim. The script on real nodes held once.
