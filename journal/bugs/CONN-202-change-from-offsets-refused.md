# CONN-202: A change of identities from offsets with `events` was refused

**Found** by a later check of the connectors.

**How it showed.** The connector exited even with the `--replace-identity` that its refusal named. 263c8dce didn't have this.

**Cause.** The registered scheme left out the events of a reader by offset, so the named one didn't match it.

**Fix.** That change is now accepted. See [CONN-203](CONN-203-mirror-by-offset.md) for the rest of that change, and its cost.

**Test.** `TestAChangeOfIdentitiesCountsEachRecordOnce`, `TestAMirrorThatWasReadByOffsetIsCheckedOnceItsTopicHasAnIdentity`.
