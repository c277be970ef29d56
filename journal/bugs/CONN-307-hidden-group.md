# CONN-307: A change of identities missed a group that ACLs hid

**Found** by the check of this version's fixes.

**How it showed.** 60 of 40 records counted.

**Cause.** A hidden group was taken for none.

**Fix.** The stored scheme lists the groups that have read, and each must be visible.

**Cost.** A group's first start takes the lock.

**Test.** The case "under ACLs" in test/kafka_edges_test.go.
