# CONN-203: A mirror by offset stayed admitted after its topic got an identity

**Found** by a later check of the connectors.

**How it showed.** 40 of 20 records counted. A change from offsets with events was refused (CONN-202), and a connector that was left running counted twice (CONN-201).

**Cause.** All readers by offset share one registered scheme.

**Fix.** After such a change each is checked again at its next start. A change is refused while an old connector runs.

**Cost.** Unrelated topics by offset then need --distinct-from.

**Test.** `TestAMirrorThatWasReadByOffsetIsCheckedOnceItsTopicHasAnIdentity`, `TestAChangeOfIdentitiesCountsEachRecordOnce`.
