# REC-3: A mirror that began to feed a topic counted twice

**Found** by a review of the assumptions, and then shown on a real broker.

**How it showed.** 1,230 records counted as 1,620 before the mirror's connector exited.

**Cause.** The cluster didn't know the schemes of identity, so connectors found copies only by samples, after sending them.

**Fix.** [The cluster keeps the scheme of identity](../mirrors.md), and a connector with another is refused before it sends. See [REC-5](REC-5-new-identity-in-a-cut.md) for the rest of that change, and its cost.

**Test.** `TestAMirrorUnderAnotherIdentityIsRefusedBeforeItCounts`.
