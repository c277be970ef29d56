# ORD-404: A deleted group before a change of identities counted everything twice

**Found** by the second check of this version's fixes.

**How it showed.** 40 of 20 records counted.

**Cause.** A group without offsets gave no floors, as if it had read nothing.

**Fix.** Each group that the stored scheme lists must have offsets. The list has the latest ten groups, and none that only version 4 has read with.

**Cost.** A retired group whose offsets have expired must run once more before a change. The refusal says how.

**Test.** `TestAChangeOfIdentitiesCountsEachRecordOnce`.
