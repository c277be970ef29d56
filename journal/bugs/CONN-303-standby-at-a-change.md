# CONN-303: Identities changed while an old standby ran

**Found** by the check of this version's fixes.

**How it showed.** 114 of 100 records counted.

**Cause.** The owner's clean stop was taken for the group's.

**Fix.** No group may have a member for the topic.

**Cost.** A change waits out a rebalance.

**Test.** `TestAChangeOfIdentitiesCountsEachRecordOnce`.
