# REP6-1: One node that took no new connections stopped its region

**Fixed.** A node restarted with an `--advertise` name that didn't resolve. The other two refused every send that touched its log, while it was ready and status called it down. A trial of everyday operations found it.

**Cause.** Raft's connections are long-lived, so the node kept its lead. Events reach a leader on connections that are opened on demand.

**Fix.** Each node has a peer call it back once a second. One that can't be reached is not ready, and the planner moves its duties away. That costs each node one connection a second. [One dialer](../one-dialer.md) has the options and the numbers.

**Tests.** `TestAnUnreachableNodeGivesWay`, `TestANodeThatStartsUnreachableIsNeverReady` and `TestALeaderThatTakesNoNewConnectionsGivesWay`, and the fault `no_new_connections`.
