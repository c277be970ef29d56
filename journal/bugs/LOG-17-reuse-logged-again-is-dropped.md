# LOG-17: a reused identity that was logged again was dropped by the twin

**How it showed.** The simulator's fault "override in a cut with a slow clock" found it. The override lost an event that the twin had, and the region then acknowledged another under the same identity.
After the rebuild neither region counted the second, and no clash was reported.

**Cause.** The twin had passed over it, so it was [logged again](LOG-4-older-history-returns.md). The twin took anything that came that way for a duplicate if it knew the identity, whatever its content.

**Fix.** It compares those like any other events. Since [ROW-8](ROW-8-reuse-after-an-override.md), what is shipped again is what the region counts.

**Cost.** If the region has trimmed its copy, or is of an earlier release, it ships a resend's content. Should the sender have changed that, the twin now counts it and reports a clash, and status asks for a rebuild.

**Test.** `TestAReuseByAResumedLogCountsInTheTwin`.
