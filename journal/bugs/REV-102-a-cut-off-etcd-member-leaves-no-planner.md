# REV-102: One cut-off member of the user's etcd left no planner

**Found by** a review of the code at 263c8dce, and shown on three members.

**Cause.** A candidate's watch stayed at the member that had lost its peers, while its lease lived on elsewhere. It stayed first in line for good.

**Fix.** The campaign requires a leader, so such a member ends the watch.

**Cost.** None was recorded.

**Test.** `TestACandidateThatWatchesACutOffMemberGivesUp` in internal/cluster/registry.
