# CONN-309: A second topic's mirror was told to leave --from out

**Found** by the check of this version's fixes.

**How it showed.** 30 of 20 records counted.

**Cause.** --distinct-from was taken to mean that it was no mirror.

**Fix.** With --from it is one.

**Cost.** None.

**Test.** `TestAChangeOfIdentitiesCountsEachRecordOnce`.
