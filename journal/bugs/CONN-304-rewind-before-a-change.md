# CONN-304: A rewind before a change of identities counted everything twice

**Found** by the check of this version's fixes.

**How it showed.** 40 of 20 records counted.

**Cause.** An offset from a tool passed for a clean stop.

**Fix.** It does only where another group stopped cleanly.

**Cost.** None.

**Test.** `TestAChangeOfIdentitiesCountsEachRecordOnce`.
