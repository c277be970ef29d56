# STATE-37: an order opened a restored log on the strength of another history's checkpoint

**How it showed.** In the second seed of [JUDGE-8](JUDGE-8-a-later-disk-wins-and-is-lost.md), `region rebuild` opened the restored logs though a range could not follow them.
Only another restore mends that range, and it would forget what the logs had acknowledged meanwhile. [STATE-18](STATE-18-later-disk-wins-a-restored-log.md) meant to refuse such an order.

**Cause.** The order's check counted any copy that was past the trimmed entries. The feed also refuses a copy at an entry that the log doesn't have.

**Fix.** Both use `Extent.locate`, and so does a candidate that waits for its ranges.

**What is left.** A copy that is later than the log's last entry still counts, as under slow clocks: the log can't yet tell. Each log also judges a copy by itself.

**Test.** `TestNoOrderOpensALogWhoseOnlyRecentCheckpointsAreOfAnotherHistory` in internal/harness/sim. One of its two seeds failed before.
