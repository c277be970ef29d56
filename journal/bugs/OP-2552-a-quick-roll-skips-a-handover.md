# OP-2552: A quick rolling restart skips a handover

**Open.** Found by a check of the fix of OP-2101 at ec09f684, on real processes. The build before that fix has it too, but its stops mostly came 10 s apart.

**How it shows.** Each node is stopped as soon as the last is ready. One exits with its leases and no warning, and some cells have no price for about 2 s.

| build | pauses over 1.5 s | stops |
|---|---|---|
| ec09f684 | 2 | 100 |
| ec09f684, with 5 s between nodes | 0 | 35 |
| Before the fix of OP-2101 | 1 | 26 |
| 263c8dce | 0 | 22 |
| A trial in which a stop waits for a planner | 0 | 87 |

**Cause.** `handingOver` in cluster/coordinator/operator.go gives up as soon as no planner is known. A quick roll can leave the region without one, probably because `/readyz` doesn't wait for the node's vote in etcd.
It is not fixed. The trial has had no other test, and would have a node that can get no planner wait its whole 15 s.

**Test.** [Its script](../../test/openbugs/upgrades/OP-2552-a-quick-roll-skips-a-handover).
