# LOAD-3: one full disk stopped a region of any size

**How it showed.** Another program filled one disk of four. No log was trimmed from then on, and the region came to refuse events.

**Cause.** The planner replaced only a node that was silent or being removed. The full one stayed a holder, and its old checkpoints held every log back.

**Fix.** The logs no longer wait for it: see [LOAD-1](LOAD-1-dead-node-stops-trimming.md). The planner replaces a node that for `--replace-after` has had under 64 MiB free, or a log replica that can't open,
if three others are fit and the trouble isn't widespread. It gets a share again once its reserve is whole.

**Cost.** None in formats: the planner goes by what nodes already reported. A new planner starts the wait again.

**Test.** `TestANodeThatCannotSaveIsReplaced` and `TestLogsAreTrimmedWhileOneNodeOfThreeCannotSave` in `internal/harness/sim`.
