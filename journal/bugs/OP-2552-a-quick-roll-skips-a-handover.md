# OP-2552: A quick rolling restart skips a handover

**Open.** Found by a check of the fix of OP-2101 at ec09f684, on real processes. The build before that fix has it too, but its stops mostly came 10 s apart.

**How it shows.** Each node is stopped as soon as the last is ready. One exits with its leases and no warning, and some cells have no price for 1.9 to 3.3 s.

| build | cores | pauses over 1.5 s | stops |
|---|---|---|---|
| ec09f684 | Busy | 6 | 31 |
| ec09f684 | Quiet | 0 | 91 |
| ec09f684, with 5 s between nodes | Busy at first | 0 | 35 |
| Before the fix of OP-2101 | Busy at first | 1 | 26 |
| 263c8dce | Busy at first | 0 | 22 |
| A trial in which a stop waits for a planner | Busy | 2 | 104 |

**Cause**, in part. `handingOver` in cluster/coordinator/operator.go gives up as soon as no planner is known. A quick roll can leave the region without one, probably because `/readyz` doesn't wait for the node's vote in etcd.
It is not fixed, and the trial's two pauses have not been traced.

**Test.** [Its script](../../test/openbugs/upgrades/OP-2552-a-quick-roll-skips-a-handover).

[A patch](../patches/OP-2552-wait-for-a-planner.patch) waits up to 1 s for a planner. Its unit test passes, but the script has not been run on it.
