# ROW-22: damage within a value of etcd's database kept new nodes out of etcd

**How it showed.** One byte was changed in a leader's database, after enough plans that a newcomer is sent that and not the log. With the byte in a key's record, or in the cluster's version, the leader went on, and the newcomer's process ended on loading it.
The leader would have stayed alone until something else replaced it. A changed address was passed on unnoticed.

**Cause.** Before it invited anyone, the leader read every value of a copy, but parsed none.

**Fix.** It loads the copy with etcd's own code, as the newcomer would: the keys, the members and the version. It also compares the last two with those that it has in memory (`internal/cluster/registry/database.go`).
If either fails, its member ends, and is replaced like any other.

**Cost.** An invitation parses the few plans that etcd keeps.

**Not covered.** Changed bytes inside a stored plan load well, and so keep nobody out. A member that has only lagged is still sent the database unchecked, and can end once; it then returns as a newcomer, by way of the check.
Neither breaks a promise: a plan has a checksum of its own, and a damaged one is passed over, while events, reads and prices go on without etcd.

**Test.** `TestALeaderWithADamagedDatabaseStopsInsteadOfInviting` in internal/cluster/registry.
