# REC-4: A mirror without the sampled records counted twice

**Found** by a review of the assumptions, and then shown on a real broker.

**How it showed.** 3,120 records counted as 5,616, and both connectors ran on.

**Cause.** Copies under another identity were found only by samples, which this mirror left out.

**Fix.** [The cluster keeps the scheme of identity](../mirrors.md), and a connector with another is refused before it sends. See [REC-5](REC-5-new-identity-in-a-cut.md) for the rest of that change, and its cost.

**Test.** `TestAMirrorUnderAnotherIdentityIsRefusedBeforeItCounts`.
