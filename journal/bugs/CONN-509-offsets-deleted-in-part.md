# CONN-509: Identities changed though some offsets were deleted

**Found** by a review of the change of identities.

**How it showed.** By the code, a partition without an offset was read again under the new identities.

**Cause.** A group needed only one offset, and version 4's groups were not listed.

**Fix.** Each group needs one in every partition, a source lists version 4's groups too, and a topic with no group is refused.

**Cost.** After a partition is added, the old mapping must run once more.

**Test.** `TestAChangeOfIdentitiesCountsEachRecordOnce`, for the partitions.
