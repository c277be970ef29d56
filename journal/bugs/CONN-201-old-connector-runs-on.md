# CONN-201: A reader by offset ran on after a change of identities

**Found** by a later check of the connectors.

**How it showed.** An old connector that was left running never exited after `--replace-identity`, and 60 of 40 records counted.

**Cause.** All readers by offset shared one scheme, whatever their `events`.

**Fix.** A change is refused while an old connector runs. See [CONN-203](CONN-203-mirror-by-offset.md) for the rest of that change, and its cost.

**Test.** `TestAChangeOfIdentitiesCountsEachRecordOnce`, `TestAMirrorThatWasReadByOffsetIsCheckedOnceItsTopicHasAnIdentity`.
